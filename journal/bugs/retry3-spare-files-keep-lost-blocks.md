# retry3: a mount's spare files kept lost blocks

**Found by** a model testing the fix of [tool1](tool1-fsck-omits-snapshot.md). The second release has it too.

**Symptom.** After the loss of all servers of a placement group, the cluster stayed unhealthy while `fsck` named nothing. The mount's next four new files were damaged from their creation.

**Cause.** A mount commits the contents of 4 to 32 empty files in advance, and kept them for its whole session. Each has one block. `fsck` ignored files without a name.

**Fix.** A spare file that is unused for 90 s is deleted. `fsck` counts the damaged files without a name, and says when they go.
A lifetime of 20 s passed the reproduction script, which waits 60 s for a healthy cluster, but failed `TestNamespaceChangesTakeOneRoundTrip`, which idles for a minute. With 90 s the script passes if it waits 150 s.

**Cost.** After 90 s without a creation, the next one takes two round trips instead of one. Each expired spare file costs the commits of a creation and a deletion.

**Test.** `TestFilesWithoutNameDoNotHideLostBlocks` failed before.
