# final1: a listing of several pages omits a renamed file (open)

**Found by** a model testing the fix of audit1. While a mount kept renaming one of 701 files, `rclone sync` exited with 0 and left it under no name in the mirror, in 11 of 30 trials.
Release 3236469 did so in 12. The volume keeps the file, and a later sync copies it again.

**Cause.** Pages of 512 entries are read independently. A rename from an unread page to one that was read is in neither. POSIX allows the same of `readdir`.

**Not built.** Repeating a listing whose directory has changed would never end for a busy one, and failing it makes rclone overwrite files (dav7).

**Test.** `TestListingOfSeveralPagesHasEveryRenamedFile` is expected to fail.
