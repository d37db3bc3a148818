# admin3: lost storage beside an unfinished restore deadlocked the recovery

**Found by** a model testing the operator's tools.

**Symptom.** A restore was interrupted, and some placement groups then lost all three servers. The resumed restore failed after 5 minutes, the drains never ended, and `fsck` named nothing.

**Cause.** A resumed restore waits until no holder has the earlier attempt's unmapped blocks. The lost servers stayed holders because of its mapped blocks, which nothing can replace before the volume is published.

**Fix.** That wait leaves out a group's previous servers that are down. `fsck` names the ID of a damaged volume that is neither listed nor deleted.

The wait exists because a server refuses a put while it has the blocks under another operation, and a previous server gets no put. If it returns, its blocks have the same bytes as the new ones,
since both come from one backup. It keeps them if the window is mapped, and otherwise erases only its own copy.

**Cost.** The restore skips mapped windows without reading them, as before. So it exits with 0 although they are lost, and `fsck` and `backup extract` must follow. `TestResumedRestoreReplacesLostBlocks` shows that as a known bug.

**Tests.** `TestRestoreResumesWithoutLostStorageServers`, in which the servers return afterwards, and `TestFsckNamesUnfinishedRestore`.
