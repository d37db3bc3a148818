# conn8: `RemoveIfUnchanged` removed a file of a directory that was swapped in during the call

**Found by** a model testing the clients: with `mv current previous; mv staged current` beside it, the call removed the new directory's file in 36 and 39 of 200 rounds.

**Cause.** The path was resolved once for the condition and again for the change. The condition named only the last entry, which still held in the old directory.

**Fix.** A resolution records every entry that it read, symbolic links and a missing name included. Those of the conditions and of the change's own paths all go into the request, and
two resolutions that disagree give `ErrModified`. A path that must not exist now has a condition even if its parent is missing.

**Cost.** One condition per component. Beyond the 64 of a request, the outermost are compared only between the two resolutions.

**Test.** `TestConditionalRemovalSparesFileOfSwappedDirectory`.
