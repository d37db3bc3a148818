# ops10: `add-meta` accepts another cluster's directory

**Found by** a model testing operations.

**Symptom.** It admitted a `meta-4` with the wrong authority. After its removal, the right directory always produced that name, which was refused.

**Cause.** The command did not compare the directory's authority with the caller's, and took the name from the directory alone.

**Fix.** It makes the check of `cluster renew` before it changes anything, and skips names that the cluster has used. A repeated call finds its
name by the address. The numbers under `nodes/` may now have gaps.

**Cost.** One more request.

**Test.** `TestAddMetaChecksDirectoryAndSkipsUsedNames`.
