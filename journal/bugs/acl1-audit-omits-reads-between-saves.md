# acl1: the audit of a document omitted who read it between two saves

**Found by** a model testing the released programs. Word renames each version twice. `audit files /brief.docx` had no read of such a version.

**Cause.** A record was unique by device, hour, file and action, so the second rename was dropped, and with it the only trace of the name.

**Fix.** The key of a rename or removal also has a hash of its entry.

**Cost.** Feature level 4, and 16 bytes in those keys.

**Test.** `TestFileAuditKeepsEveryNameOfFile`. The script failed before the fix; this test was not run without it.
