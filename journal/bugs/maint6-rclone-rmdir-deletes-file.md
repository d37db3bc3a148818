# maint6: `rclone rmdir` deleted a file that had taken the directory's name

**Found by** a model testing the operator's tools, with a proxy that delayed the `DELETE` after rclone's listing.

**Cause.** The guard for empty directories applied only if the entry was still a directory, and the server ignored the path's final slash.

**Fix.** A `DELETE` whose path ends in a slash gets 409 unless the entry is a directory.

**Test.** `TestRcloneRemovesOnlyEmptyDirectory`, whose new case failed first.
