# trial1: `put` trusted the times of files in overlayfs

**Found by** a model testing recent fixes.

**Symptom.** A program stored into both ends of a mapped file during `put`, which exited with 0 and kept only the last store. A rerun of `put -r` skipped a later store.
Both repeated on an overlay over tmpfs and on a `volatile` one over ext4, but not on a plain one over ext4.

**Cause.** [api7](api7-put-mixes-mapped-stores.md) assumed that `fsync` write-protects mapped pages on all but three file systems. `statfs` shows neither an overlay's layers nor its options.

**Fix.** Times are trusted only on Linux's ext2 to ext4, XFS, Btrfs and F2FS. Only ext4 was tested. Elsewhere `put` reads the source twice, and still syncs it to learn of lost writes.

That alone would make every rerun of `put -r` and `get -r` copy everything in containers and on NFS, ZFS and macOS. So a copy there gets a second record, with the checksum
of the bytes that it moved, and a rerun compares the local file with that. The checksum is now XXH64, because `maphash` differs between processes.

**Cost.** On those file systems `put` reads each file twice, and a rerun reads each file that it skips. The first rerun after the upgrade copies them again. In tmpfs, reruns skip files again.

**Tests.** `TestSourceFileFailsAfterStoreIntoOverlay` and `TestRerunComparesContentsWithoutWriteBack`, which failed before.
