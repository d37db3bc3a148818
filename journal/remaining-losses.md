# The remainders of the known losses

## Problem

A second reader agreed only in part with the verdicts on redo2, dav7 and known12, found two ways around the rules for operators and walls, and listed tests that had become weaker.

## Rows

Kind 1 is fixed or refused, and 3 is beyond a fix.

| ID | Kind | Evidence | Test |
| --- | --- | --- | --- |
| redo2, combined and resent writes | 1 | Their replies name the file's generation, and the leader checks the required generation before it queues an operation. | `TestClientIsRefusedAfterLossOfCombinedWrite`, `TestClientIsRefusedAfterLossOfResentWrite` |
| redo2, directories | 1 | The client [refuses them until it restarts](bugs/redo2-descriptor-writes-after-lost-commits.md#directories-evicted-records-and-aborts). | `TestDirectoryRenamePublishesNoOlderStateOfOwnFile` |
| dav7, holes | 1 | Holes are hashed like data. The listing's keepalives prevent a timeout. | `TestListingHashesHoles` |
| dav7, a damaged file | 1, later | [Only its checksum property fails](bugs/dav7-rclone-overwrites-after-failed-listing.md). | `TestDamagedFileFailsOnlyItsChecksumProperty` |
| known12 | 3 | The first request of a vectored append [equals a whole call](split-writes.md#appends-that-are-not-traced), so it is committed before the mount can learn of another. A paused mount can exclude no other client. The count is that of a contiguous prefix. | `TestUntracedCallsWorkUntilForeignChange/VectoredAppendDuringAppend` |
| known3, unreadable buffers | 1 | The parts of a traced call that is not joined are ordered like those of an untraced one. | `TestUntracedWriteDoesNotMixWithOverwrite/UnreadableBufferRace` |
| known3, two ordered writes | 1 | [Fixed later](bugs/known3-ordered-writes-within-a-call.md). | `TestOrderedWritesDoNotFallBetweenRequestsOfOneCall` |
| An operator erases snapshots | 1 | It deletes only those that it has created, and lowers no count of a schedule. | `TestOperatorErasesOnlyItsOwnSnapshots` |
| A walled administrator of a group | 1 | Servers refuse its approval of a new device under another name. | `TestDeniedGroupAdministratorAddsNobody` |
| tunnel1 | 1 | [Tunnels have TLS from end to end](bugs/tunnel1-proxy-names-the-caller.md). | `TestProxyCannotCallAsAnotherMetadataServer` |

## Rejected, without building it

| Option | Why |
| --- | --- |
| redo2: a lookup after each reply without a generation | It adds a round trip to every combined write, and a recovery can fall between the two. |
| dav7: list such a file without a checksum, as Apache does | rclone then compares only sizes. It skips every edit of a disk image, and `move` deletes that edit or the only intact copy. An overwritten file is in the trash. |
| known3: every write past a call's end waits once the call is overwritten | Every untraced write of 256 bytes can be such a call, so overwriting a page would delay writes to later pages by up to 125 ms. Two similar rules [measured](untraced-calls.md) 7 to 26 times slower, or refused 6 of 8 fio jobs. |
| Operators delete no snapshot | An incremental backup creates one for each run, and deletes the previous one. |
| Deleted snapshots stay for 7 days | `snapshot delete` is the way to free space. |
| tunnel1: a MAC between the two ends | Metadata servers share no pairwise keys, and the proxy of a client's request can already name any administrator. |

## Tests

- Storage servers delete a superseded block within seconds, so whether a rewrite after a recovery succeeded was a race. `TestFileFromSpareWithLostWritesReplacesNoOtherFile` now forces each order.
- With tunnels no leader moves, so the last assertion of the two `TestShardsWorkIfClusterGroupLeader` tests had become trivial. They now require one term throughout, and direct links after the repair.
- A first version of `TestAbortedTransferForBrokenLinksIsRepeated` wrote at a fifth of the rate, and looked at the leader after 30 s. It found the preferred one in 5 of 6 runs; whether that had kept or regained the group was not examined.

## Markers that pass when their bug does not show

The marker of ending1 now requires its bug, which showed in 30 of 30 runs. The simulated clock forces it: the distant client reserves after three conflicts, and the checks after two exceed its timeout. These stay intermittent:

- net3: the scheduler decides which of 80 uploads loses the link. It showed in 6 of 6 runs, with another upload each time, and no hook makes one lose.
- known37: writers must keep dividing the free space for 30 s, so the order of every put on three servers would have to be fixed. It [showed](bugs/known37-retries-keep-cluster-full.md) in 3 of 6 runs.
- pass1: it showed in 0 of 10 runs on Linux 7.3. The kernel's `GETATTR` of the parent falls between the two lookups and clears the thread's record, so the test no longer reaches the bug; whether another sequence does is open.
- fuse4-stall: a store must dirty a page inside the kernel's own truncate, where the test has no hook.
- known38: the test already forces the order with paused servers, but the kernel decides: it shows on Linux 6.12, and not on 7.3.
