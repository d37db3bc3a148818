# oper7: `status` showed 0 bytes stored after a restart

Found by a model testing the operator's tools.

- **Symptom:** for 5 s, on a server that held 40 MiB.
- **Cause:** the deletion queue counted duplicates and absent blocks, and the usage subtracted the sum.
- **Fix:** it counts each stored block once.
- **Test:** `TestUsageCountsEachQueuedStoredBlockOnce`.
- **Cost:** one index lookup and one map entry for each queued deletion.
