# rep8: `versions` omitted the saves of Word

**Found by** a model testing the released programs. The trash had each old version, but under a temporary name.

**Cause.** `versions` matched only the name of the removal.

**Fix.** The file audit's record of a file has the source of its last rename. A listing of the trash returns that, and `versions` matches it too.

Rejected: a field of the inode. Every listing would carry it, and rekey, backup and mirror would have to handle it.

**Cost.** Feature level 4, and one more read for each file in a listing of the trash.

**Test.** `TestVersionsIncludeSavesByRename`. The script failed before the fix; this test was not run without it.
