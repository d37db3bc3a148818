# site6: a volume exceeded its quota after a failback

Found by a model testing the mirror.

- **Symptom:** it reached 180% of the limit.
- **Cause:** imports ignore the shards' shares, which the old primary then spent again.
- **Fix:** a promotion empties the shares.
- **Cost:** none.
- **Test:** `TestQuotaHoldsAfterFailback`.
