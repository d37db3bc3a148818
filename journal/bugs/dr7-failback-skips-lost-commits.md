# dr7: a failback after `force-rejoin` kept a rolled-back shard

Found by a model testing the mirror.

- **Symptom:** files were missing and truncated bytes returned, with `switch` and `fsck` at exit code 0.
- **Cause:** the cluster group had the checkpoint and a recovered shard did not, so that shard listed no change.
- **Fix:** every shard of both sites must prove that it has the base. Otherwise the round compares all keys.
- **Cost:** a failback asks each shard of both sites once per volume.
- **Test:** `TestFailbackReturnsCommitsThatOnlyShardsHaveLost`.
