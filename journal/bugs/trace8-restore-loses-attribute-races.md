# trace8: a restore fails beside repeated attribute changes

**Found by** a model testing the core: `snapshot restore` from a distant client exited with 1 and "conflict" beside repeated `chmod` and `setxattr` of its directory.

**Cause.** A change of attributes reserves its inode after three conflicts. Within `Tree.ChangeWithin`, it returned its first conflict, which could be that of a condition.
`ChangeWithin` then started it anew, so none of its 16 attempts had a reservation. More attempts would only have turned the conflict into a timeout.

**Fix.** Within `ChangeWithin`, `retryOnConflict` checks the ancestry after a conflict and continues while it holds, so it reaches the reservation. `ChangeIf` is unchanged.

**Cost.** Other clients' changes of that inode wait for the reservation, as they do for a distant `chmod`.

**On real processes.** With a round trip of 80 ms, 3 of 3 restores failed before the fix. After it, 3 of 3 succeeded, in about 5 s each.

**Tests.** `TestChangeWithinRetriesAttributeConflicts` and `TestDistantClientChangesBusyInodeWithinAncestry`.
