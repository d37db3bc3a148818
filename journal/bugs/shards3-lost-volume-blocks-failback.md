# shards3: a volume with lost names blocked a failback

**Found by** a model testing the fix of [shards1](shards1-lost-shard-leaves-empty-volumes.md). No release has it.

**Cause.** A failback backs up each changed volume that the new primary lacks. The gate refused that for a volume with lost names, and a fenced site deletes no volume.

**Fix.** The mirror logs such a volume, and writes no backup of it.

**Test.** `TestFailbackReplacesVolumesWithLostNames`.
