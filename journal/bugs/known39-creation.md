# `O_CREAT` gets `ESTALE` in a race with a symbolic link (known39-creation)

**Found by** the project's own list of limits, and shown by a model that tested those: 2-3% of the opens failed while two mounts created and removed the link.

**Cause.** The reply to `CREATE` can only be a regular file. For another type the mount answered `ESTALE`, on which the kernel repeats the call once. By then the link was
gone, so the retry sent `CREATE` too, and could lose the same race.

**Fix.** `CREATE` itself tries again until the name is free. It uses the kernel's retry only for an inode that has kept the name for 1 s, or after 64 different ones.
The script then had no failure in 2,972 opens. An open that loses the race to a lasting link takes 1 s longer.

**Rejected.** Keeping the link for the retry's lookup would be exact for that call. But no request shows whether a retry follows, so a later `lstat` by the thread could
get a link that had been removed: a wrong answer in place of a refusal.

**Remains.** `ESTALE` needs a link that appears between `LOOKUP` and `CREATE`, lasts 1 s, is removed just before the retry's `LOOKUP`, and is followed by a second such link.

**Test.** `TestKernelStateFollowsOtherMounts/CreationRacesWithSymlink`.
Expected to fail: `TestCreationLosesTwoRacesToSymlinks`.
