# fs1: a log that was copied to another volume and truncated was in neither file

**Found by** a model testing the drive of all volumes.

**Symptom.** With `--all-volumes --write-back`, a crash or a refused commit after the truncate left both files empty.

**Cause.** Each volume had its own open files, sources and 128 MiB of buffers, so a truncate committed and checked only its own volume.

**Fix.** What a lock, a truncate or a memory limit covers belongs to the mount. `buffered.Group` has that state for all volumes, keyed by volume and file.

**Cost.** A truncate of a file that was read, an unlock and the rename of a directory wait for the commits of every volume. The volumes share one budget for read-ahead.

**Test.** `TestDriveOrdersCallsAcrossVolumes`: `Truncate` and `LostCopy`.
