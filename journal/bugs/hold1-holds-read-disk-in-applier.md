# hold1: holds of open files read the disk under the shard's lock

Found by a model in the profile of a loaded metadata server, while 3,600 clients opened their files.

- **Symptom:** holds took 2.6 of the 6.3 s that the shards applied commands, and all calls of a shard wait for that.
- **Cause:** nothing prefetched a hold's key, which is absent, or its inode. A request has up to 1,024.
- **Fix:** the prefetch workers read both. The gain in time was not measured.
- **Test:** `TestPrefetchedHoldsReadNothingFromDisk` counts 0 reads of the database in the applier, instead of 100.
