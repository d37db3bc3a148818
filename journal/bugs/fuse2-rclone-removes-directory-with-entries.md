# fuse2, retry1: `rclone rmdirs` deleted symbolic links

**Found by** a model testing the clients and connectors. The second release has it too.

**Cause.** rclone removes a directory by listing it and, if that shows nothing, sending a `DELETE`, which is recursive. Listings omit symbolic links. The twin is a file that another client creates between the two requests.

**First fix.** After a listing without entries, rclone's next `DELETE` of that directory within 10 s removed it only if it was empty. A model testing that fix lost 5 of 5 files (retry1): the `DELETE`
waited for an upload into the directory, and the record expired meanwhile. A second `rclone rmdirs` also found the record used up. The mistake was to let a timeout select the destructive reading.

**Fix.** The record has no timeout, and is read when the `DELETE` arrives. Only a listing with entries at least 10 s later ends it. At first the directory's removal did too, and a third
test lost a file to a second rclone's `DELETE` after the directory had been created again (redo1). `rclone purge` begins with such a listing.
Refusing each directory that has only hidden entries would need no state, but would leave the twin.

**Cost.** `rclone purge` of a directory that rclone has found empty in the last 10 s fails if it has entries, and says when to repeat it. It never removes a directory that has only symbolic links, because its requests then equal those of `rmdir`.

**Tests.** `TestRcloneRemovesOnlyEmptyDirectory` and `TestRcloneKeepsUploadIntoDirectoryThatWasEmpty` failed before. The reproduction scripts pass.
