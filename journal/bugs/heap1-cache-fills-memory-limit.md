# heap1: a large cache made the garbage collector run continuously

Found by a model reviewing the use of libraries.

- **Symptom:** in a scale model of `--cache 32GiB`, the collector took a whole core, and reads fell from 32,100-36,600/s to 13,300-15,200/s.
- **Cause:** the heap's soft limit is the cache plus 6 GiB, but full caches take up to 1.3 times their budget.
- **Fix:** the budget is at most the limit divided by 1.75, the ratio at which the model ran at full speed. The process needs no more memory than before.
- **Cost:** `--cache 32GiB` caches 21.7 GiB. `GOMEMLIMIT` raises both. The model was not run again.
- **Test:** `TestCacheLeavesRoomBelowMemoryLimit`.
