# rep7: `group sync` ignored a group that everyone had left

**Found by** a model testing public reports of other systems.

**Symptom.** An export has no row for an empty group, so its last people kept their access, without a message.

**Cause.** The sync visited only the groups of the rows, and refused a row without a person.

**Fix.** It names each group that the device administers, that the file lacks, and that has other people than its administrators. A row without a person empties its group, unless another row gives it one. The sync does not empty such a group by itself, or fail: the manual also lets groups be managed by hand beside a file.

**Cost.** One listing of each such group. The exit code stays 0.

**Test.** `TestSyncNamesOrEmptiesGroupWithoutRows`, `TestDirectoryNamesBadRows`.
