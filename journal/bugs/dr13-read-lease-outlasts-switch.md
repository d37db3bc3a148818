# dr13: a read lease outlasted a switch

Found by a model testing the mirror.

- **Symptom:** for a second, a mount of the old site read bytes that the new primary had truncated.
- **Cause:** the switch took less time than a lease.
- **Fix:** the promotion begins one lease duration after the fence at the earliest.
- **Cost:** a switch is without service for at least 1.9 s.
- **Test:** `TestSwitchOutlastsReadLeases`.
