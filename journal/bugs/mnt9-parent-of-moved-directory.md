# `..` leads to the old parent of a moved directory (mnt9, fixed in part)

**Found by** a model testing the mount: a shell in `old/work` ran `ls; cat ../owner` after another mount had moved it to `new/work`, and read the old parent's file.

**Cause.** The kernel resolves `..` from its dentry. The mount saw the new parent in each reply and did not act on it.

**Fix.** Before it answers such a `GETATTR`, the mount finds the new path and walks it, which moves the dentry. With `default_permissions` that request precedes each `..`.

**Cost.** One listing of each new ancestor per move, because an inode does not store its name. The caller waits for at most 2 s, since it can hold a lock that the walk needs.

**Remains.** Without `default_permissions` the kernel follows `..` with no request for the directory. Turning that on for root would cost a round trip per component of every path.
And no daemon can move a dentry while another call holds the old parent's lock or the rename lock, because the kernel only tries them ([out1](out1-moved-directory-is-stale.md)). A failed walk is not repeated.

**Test.** `TestKernelStateFollowsOtherMounts/ParentOfMovedDirectory`, whose last step is the expected failure.
