# site31: `mirror promote` after an interrupted switch admitted a revoked member

Suspected by a model that read the code, and shown in the simulation.

- **Symptom:** a switch is interrupted after it has begun the promotion. The old primary returns with `promote --fenced`, revokes a member, and is lost. `mirror promote` then opened every volume to that member, without `mirror confirm`.
- **Cause:** the promotion stayed planned, whichever command finished it.
- **Fix:** only `switch`, which has seen that the primary is still fenced, finishes it as planned. It needs feature level 4.
- **Cost:** `mirror promote` after an interrupted switch needs `mirror confirm`, as its message always said.
- **Test:** `TestPromotionAfterInterruptedSwitchNeedsConfirmation`.
