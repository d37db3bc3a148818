# pass3: a new file that had lost its writes replaced an intact one

**Found by** a model testing the fix of [probe1](bug-probe1-damaged-file-replaces-target.md). **It is open**, as a case of [redo2](bug-redo2-descriptor-writes-after-lost-commits.md#a-rename-after-close).

**Symptom.** A mount created, wrote, synced and closed `doc.tmp` within the period that `force-rejoin` lost. `blindfs mv doc.tmp doc` exited with 0 and left `doc` empty, for 9, 3 and 4 of 16 targets
in three runs on real processes. A WebDAV `MOVE` did the same. The writing mount's own rename lost nothing in 5 runs. Release 3236469 lost 9 of 16, so it is no regression.

**Cause.** A mount commits the empty contents of 4 to 32 spare files up to 90 s in advance (`internal/client/namespace/spare.go`). They survive at generation 1, so the leader does not mark
the source as damaged. With the spare files used up first, no target was lost.

| Rejected, without building it | Why |
| --- | --- |
| Refuse a replacement whose source is at generation 1 and spans a recovery | That also describes every intact file of the shard that has not changed since its creation, whether empty or created with data. |
| No spare files | Each creation takes another round trip, and a file that was created just before the lost period is still published empty. |

**Lead.** The inode could record that the file was a spare, which would confine the refusal to files that a mount created and never wrote. That needs a new field.

**Test.** `TestFileFromSpareWithLostWritesReplacesNoOtherFile` is expected to fail.
