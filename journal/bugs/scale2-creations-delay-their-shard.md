# scale2: creations delay every file of their shard

**Found by** a model testing at full size.

**Symptom and cause.** The leader logged all waiting creations, up to 16 MiB, ahead of the shard's commits and linearizable reads.

**Fix.** Name changes wait outside the log, where volumes and devices take turns ([admission](../admission.md)).

**Cost.** With the CPU saturated, creations fell by 15 to 40% in two pairs of runs, while the reads' p95 fell from about 205 to about 70 ms. The script's
ratio of p95 to median also passed without the fix on that machine, so only the test shows the fix.

**Test.** `TestBurstOfCreationsWaitsOutsideTheLog`.
