# tool4, and a review of rack1: incomplete files after a recovery

**Found by** a model testing the operator's tools (tool4), and by the model that fixed [rack1](rack1-recovery-publishes-partial-upload.md) (the other two).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file of a finished `backup restore` read as zeros, and `fsck` exited with 0 (tool4). | Every window carries the final generation. | That of rack1, which counts the restored blocks. | `TestRecoveryPublishesNoPartOfRestoredFile` |
| A rotated log that had lost its last append was unreadable as a whole. | The fix of rack1 refused every read. | `cat --incomplete` prints the surviving version, up to the first block that storage has erased. | `TestSurvivingContentsOfRotatedLogCanBeRead`, `TestIncompleteFileIsReadUpToItsMissingBlock` |
| An open file was read as complete between the recovery and the repair. | Only the repair compared the contents with the inode. | A recovery resets the shard's repair cursor. While it is 0, each lookup and pin makes that comparison. | `TestOpenFileIsNotReadBeforeTheRepair` |

No server can tell a rotated log from an upload: both are writes that a rename follows. So the reader must ask for the incomplete version.
A command that accepts the file in place was rejected: it needs a change in two shards, and `cat --incomplete` into `put` has the same result.

The report of tool4 said that the missing edge block read as zeros. A read takes that block's write ID from the sealed length and not from the map.
With `cat --incomplete`, the edge block of that case was equal to its source.

The first version of the comparison passed a file that the repair marked between two of its reads. The test showed that in one of three runs.

**Cost.** Until its repair ends, each lookup in a recovered shard takes two more linearizable reads, and needs the quorum of the volume's shard. Afterwards it takes one more local read. Neither was measured.

## An overwrite before the repair

**Symptom and cause.** An overwrite of cached blocks needs no lookup, so it was committed to an incomplete file before the repair. Only `cat --incomplete` then showed it.
It was refused whenever the cluster group had lost its majority too: the writer then starts a key epoch first, which waits for every shard.

**Fix.** Until the repair ends, the leader makes the same comparison before it proposes a commit (`checkRecoveredCommit`). It reads the repair cursor linearizably, because a new leader
may not have applied the recovery yet. No command changes.

**Cost.** Until then each commit in a recovered shard takes three more linearizable reads, and needs the quorum of the volume's shard. Otherwise it takes two atomic loads. Neither was measured.

**Test.** `TestIncompleteFileIsNotOverwrittenBeforeTheRepair` delays the repair, and failed before. It also overwrites an intact file.
On real processes, with writes that waited in a mount during the recovery, 7 of 7 overwrites of incomplete files succeeded before the fix. After it, 31 of 31 got `EIO`, and those of intact files succeeded.
