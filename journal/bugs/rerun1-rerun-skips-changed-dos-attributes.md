# rerun1: the rerun of `cp --xattrs` skipped a file whose DOS attributes had changed

**Found by** a model testing copies between volumes on real processes. The rerun exited with 0.

**Cause.** The copy had gained the DOS attributes and the creation time, but the checkpoint's key had not.

**Fix.** The key has both whenever the copy does, for the source and the destination.

**Cost.** Such a copy that an earlier release has started transfers its files once more.

**Test.** `TestRerunCopiesChangedWindowsAttributes` failed before.
