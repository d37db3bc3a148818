# chaos3: two renames of one source both succeeded

**Found by** `TestNoCallFailsOrStallsUnderLastingFaults`, once. Two mounts renamed `b` to `c` at the same time. The second had `--allow-untraced`, and had opened an earlier `c`.

**Cause.** The kernel reports success without a request if both names have one node. For an untraced caller, the mount prevents that by answering the target's lookup with `ESTALE`, and then forgets the thread's lookups.
But if the kernel has a dentry for the target, that lookup is a revalidation, which hides the error. The next lookup then got the source's node.

**Fix.** If the mount has recorded such a dentry, the first lookup gets an alias, and only its repetition gets `ESTALE`. If the kernel had dropped the dentry, the alias still makes it send the rename.
Two `ESTALE`s in a row were rejected, because the second could then reach the program.

**Test.** `TestUntracedCalls/NoCapability/NoCapabilityRenameToCachedName` failed in 3 of 3 runs before, and in 0 of 10 after.

## pass1: the alias could be final

A model testing this fix found that a recorded dentry may be gone, so that no second lookup follows. An untraced `chdir` then kept the alias, and `getcwd` failed later. The second release fails that case too.
Only a directory's last name now counts, which fixes that. The kernel does not report the eviction of a file's dentry, so an `O_PATH` descriptor of a file can still keep an alias.
`TestUntracedLookupOfRenamedTarget` has both cases.
