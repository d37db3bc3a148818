# shards1: a volume of a lost shard is empty, without an error (open)

**Found by** a model comparing the manual with the promises.

**Symptom.** After `force-rejoin --lost-shards`, a volume whose names were in that shard lists as empty, and `fsck` reports nothing.

**Cause.** A shard stores no root inode until a volume's first change, so a lost volume looks like an unused one.

**Not built.** A missing root in a recovered shard is no proof: it would name every unused volume, and the first write would hide the loss. The shard must record that it restarted empty,
and the cluster group must then suspend its volumes until `backup confirm`. `Recover` runs without a feature level, so that record needs its own logged command before the shard serves.

**Test.** The case with `--lost-shards` in `internal/server/meta/force_rejoin_test.go`, marked as a known bug.
