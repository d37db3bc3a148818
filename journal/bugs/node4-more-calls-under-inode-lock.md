# node4: five more calls waited 2 s for their own lock

**Found by** a model testing the fix of [vfs3](vfs3-setxattr-waits-for-own-lock.md).

**Symptom.** After a `chmod` and another client's extension, a traced `utime`, `utimes`, `futimesat`, `setxattrat` or `removexattrat` by a user who is not the owner took 2 s.

**Cause.** `isLockingAttributeCall` did not list them.

**Fix.** It lists them. None has the number of a 32-bit call that returns a size.

**Test.** `TestLockingAttributeCalls` failed before. It checks only the list; the reproduction script makes the five calls on a mount, and now passes.
