# con2: `cp -r --xattrs` of a root copied its WebDAV locks

**Found by** a model testing the released programs. The copies were locked for up to an hour.

**Cause.** Locks are extended attributes of the root, and a copy between volumes took all of those.

**Fix.** A copy omits them, as a restore does.

**Cost.** None.

**Test.** `TestCopyOmitsWebDAVLocks`, which failed before.
