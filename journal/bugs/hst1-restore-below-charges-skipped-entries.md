# hst1: `trash restore --below` charges the quota for entries that it skips

**Found by** a model testing the core.

**Symptom.** With a removed 6 MiB file whose name was in use again, and 4 MiB free, the restore of 20 KiB exited with 8 on every run.

**Cause.** The shard returns an entry's contents to the quota, in another shard, before the link checks the name.

**Fix.** The client looks the name of a regular file up first. That needs no new server. A name that is taken between the lookup and the link still costs its quota for a grace period, and a rerun skips it.

**Cost.** One lookup for each restored file, 128 at once.

**Test.** `TestTrashRestoreDoesNotChargeUsedNames`.
