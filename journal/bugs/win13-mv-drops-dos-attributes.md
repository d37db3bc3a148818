# win13: `mv` between volumes dropped creation times and DOS attributes

**Found by** a model testing the released programs. The source was removed, so they were lost.

**Cause.** Package `transfer` never read them.

**Fix.** Between volumes they are copied with the extended attributes, so by `mv` and `cp --xattrs`.

**Cost.** One more change of attributes for each entry.

**Test.** `TestMoveKeepsWindowsAttributes`, which failed before.
