# api7: `put` stored a mix of versions of a mapped file

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** A program stored one counter at both ends of a mapped file. `put` and `put -r` exited with 0 and stored the counters 24 and 145. The second release has it too.

**Cause.** `put` compared sizes and modification times, which a store into a dirty page does not change. The `fsync` of [edge5](edge5-rerun-skips-mapped-store.md) ran only before a copy that `put -r` would record.

**Fix.** Each attempt takes the file's attributes and then syncs it, so that the next store changes them. In the other order, a store between the two would hide all later ones in its page.
If the attributes cannot be trusted, `put` reads the file again before it names the copy, and compares checksums. That is so in tmpfs, on Windows, if the sync is refused,
if the file had changed within 2 s, and if only its change time differs. Failing for a new change time was rejected: `chmod`, `link` and a replacing `rename` set it too.
The checksum ignores blocks of zeros, because a read can turn a preallocated hole into data. A file whose size is not its length, as in `/proc`, is read once.

**The same cause.** A rerun of `get -r` into tmpfs skipped a copy that had been changed through a mapping. Such copies are no longer recorded.

**Cost.** One `fsync` and one checksum per source file, and the second read. A rerun of `get -r` into tmpfs copies every file. A mapped file that keeps changing now fails, as any other does.

**Limit (reasoned).** Two reads miss stores that give both the same mix, as a program that alternates between two states can.

**Tests.** `TestPutRepeatsAfterStoresIntoMapping` and `TestGetRerunReplacesStoreIntoMappingInTmpfs`, which failed before, `TestSourceFileFailsAfterStoreIntoDirtyPage` and `TestSourceFileAcceptsUnchangedAndGeneratedContents`.
