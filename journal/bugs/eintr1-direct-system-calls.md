# eintr1: direct system calls failed with `EINTR`

Found by a model reviewing the use of libraries, by injection.

- **Symptom:** `get -r` exited with 1 after an `EINTR` from `utimensat` or `linkat`, which CIFS and FUSE return for any signal.
- **Cause:** package `os` repeats its calls, but these, the calls for extended attributes, `renameat2` and Pebble's `fdatasync` bypass it.
- **Fix:** all go through `base/eintr`. The servers' default file system repeats its syncs.
- **Test:** `TestInterruptedSyncIsRepeated`. The calls of `get` have none.
