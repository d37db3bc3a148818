# admin3: lost storage beside an unfinished restore deadlocked the recovery

**Found by** a model testing the operator's tools.

**Symptom.** A restore was interrupted, and some placement groups then lost all three servers. The resumed restore failed after 5 minutes, the drains never ended, and `fsck` named nothing.

**Cause.** A resumed restore waits until no holder has the earlier attempt's unmapped blocks. The lost servers stayed holders because of its mapped blocks, which nothing can replace before the volume is published.

**Fix.** That wait leaves out a group's previous servers that are down. `fsck` names the ID of a damaged volume that is neither listed nor deleted.

The wait exists because a server refuses a put while it has the blocks under another operation, and a previous server gets no put. If it returns, its blocks have the same bytes as the new ones,
since both come from one backup. It keeps them if the window is mapped, and otherwise erases only its own copy.

**Lost blocks of mapped windows.** The restore skipped mapped windows, and so exited with 0 although they were lost. It now reads the last block of each of their extents, and puts the extent
again if no server has it. That costs one get of 4 KiB for each extent of up to 1 MiB. Reading whole extents would cost as much as not resuming; `fsck` does that.

**Tests.** `TestRestoreResumesWithoutLostStorageServers`, in which the servers return afterwards, `TestResumedRestoreReplacesLostBlocks`, and `TestFsckNamesUnfinishedRestore`.
