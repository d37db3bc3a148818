# import1: a malformed import crashed the standby at its promotion

**Found by** the seed of `FuzzImports`, in one run of the long tests.

**Cause.** An operator could import a volume's record whose name differed from its key. The promotion purged it by that name, and then read the record that it had so deleted. That is from the stack and the code.

**Fix.** The import refuses such a record. The mirror sends none.

**Test.** `TestImportedVolumeMustMatchItsKey`.
