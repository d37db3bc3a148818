# rst5: an interrupted restore from a pipe can be neither resumed nor abandoned

**Found by** a model testing the tools of operators.

**Symptom.** After `backup create --snapshot S V - | backup restore -` broke, its repeat was refused as another backup, and `--abandon` too.

**Cause.** Each backup drew a random ID, which a resume and `--abandon` both needed.

**Fix.** The ID is derived from the snapshot, and `--abandon` accepts any backup of the volume.

**What remains.** Without `--snapshot`, each run has its own temporary snapshot, so such a restore can only be abandoned, and the cluster then refuses the volume: its storage servers may still delete the write IDs that the next backup shares. A member whom the first stream has staged stays in the list of `backup confirm`, even if the second stream lacks that member.

**Test.** `TestAnotherBackupResumesOrAbandonsRestore`.
