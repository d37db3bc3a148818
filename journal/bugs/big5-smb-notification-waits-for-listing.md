# big5: an SMB watch reported a new name only after listing the whole directory

**Found by** a model testing large directories.

**Cause.** One poll compared the generation and a hash of the listing, and the first ran under the directory's gate.

**Fix.** Names and contents have a poll each, and neither holds the gate. The second compares entries by file, because a hash reported each new name twice.

**Test.** `TestWatchReportsNewNameWithoutListing`.
