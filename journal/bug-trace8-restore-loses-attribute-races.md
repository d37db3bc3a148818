# trace8: a restore fails beside repeated attribute changes (open)

**Found by** a model testing the core, once: `snapshot restore` from a distant client exited with 1 and "conflict" beside repeated `chmod` and `setxattr` of its directory.

**Probable cause.** A restore sets attributes by compare-and-swap within `Tree.ChangeWithin`, which returns the conflict after `maxAncestryAttempts` (16).
Outside it, the same change is repeated until the timeout. The simulator shows that difference.

**No fix was attempted.** More attempts would turn the conflict into a timeout for a client that loses every race.

**Test.** `TestChangeWithinRetriesAttributeConflicts`, an expected failure.
