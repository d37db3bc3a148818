# check2: a creation got `EACCES`, but had created its file

**Found by** a model testing the mount. An `open` with `O_CREAT|O_EXCL` that overlapped its member's revocation failed, and another client saw the file.

**Cause.** Since known40-open-file, `CREATE` commits a hold after the creation. It returned the refusal of that second request as its result.

**Fix.** After a creation or `O_TRUNC`, a failed hold is an unknown outcome, which is `EIO`. A file that was reclaimed meanwhile still gives `ESTALE`, so that the kernel repeats the call.

**Test.** `TestCreationRefusedByRevocationHasNoEffect`, which failed in 3 of 3 runs before.
