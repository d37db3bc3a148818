# site41: a failback left snapshots, also held ones, that nobody could decrypt

Found by seed 11 of `TestRandomHistories`, which a model wrote. It took an unmirrored key epoch, a detach, a promotion during a failback, and a failback in the other direction.

- **Symptom:** reading a snapshot of the former primary failed with `authentication failed under key epoch 4`. Live files were intact, and `--backup-dir` had a backup of the snapshot.
- **Cause:** a failback takes the snapshots up to the successor's checkpoint for mirrored. After [such a promotion](site28-promotion-during-failback-has-no-key.md), that checkpoint is a cut of the successor's own state,
  whose ID can exceed those of snapshots that it never got. These stayed published without a keyring of their own, and the successor's catalog replaced their keys. 49c4e970 has it too.
- **Fix:** where the keyrings have forked, the mirror ignores a successor's checkpoint that has no time, which marks such a cut. Replicas apply nothing new.
- **Cost:** as after a detach of both sites: if the former primary has no checkpoint either, the shared snapshots without a hold are in its backups and in the successor only.
- **Test:** `TestFailbackAfterAbortedFailbackKeepsSnapshotsUnderUnmirroredKey`. The seed failed 20 of 20 runs before the fix.
