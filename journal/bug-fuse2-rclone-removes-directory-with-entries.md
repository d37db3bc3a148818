# fuse2: `rclone rmdirs` deleted symbolic links

**Found by** a model testing the clients and connectors. The second release has it too.

**Cause.** rclone removes a directory by listing it and, if that shows nothing, sending a `DELETE`, which is recursive. Listings omit symbolic links. The twin is a file that another client creates between the two requests.

**Fix.** After a listing without entries, rclone's next `DELETE` of that directory within 10 s removes it only if it is empty. Refusing each directory that has only hidden entries would need no state, but would leave the twin.

**Cost.** `rclone purge` of a directory that rclone has just found empty and then filled gets one 409, and succeeds at its retry.

**Test.** `TestRcloneRemovesOnlyEmptyDirectory` failed before. The tester's script passes.
