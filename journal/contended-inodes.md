# A thousand clients on one lock table or one inode

## Problem

Lock tables and attributes are sealed, so a shard could only offer compare-and-swap. Each round had one winner. Of 1,000 clients that each
took a shared lock on one file, about 800 failed after 30 s: every refusal also returns the table, so the work was cubic. `Chmod` and
`Chtimes` by 1,000 clients had a median of 15 to 18 s.

## Locks

Only the last option was built.

| Option | Decision |
| --- | --- |
| Random backoff, or a queue on the leader | No: still one grant per round trip, which is 50 s for 1,000 clients that are 50 ms away. |
| Tell the shard that a lock is shared | No: one round trip, but it reveals the mode, and does nothing for exclusive locks on different bytes, which every WebDAV mutation takes. |
| Store first, check afterwards, and withdraw on a conflict | No: B's record, about to be withdrawn because of A, makes C's `F_SETLK` fail although nobody ever holds C's bytes. |
| **The same, with the record marked as tentative** | Chosen. C waits until B has confirmed or withdrawn. |

The first attempt is still checked, so an uncontended lock takes one request, and the losers of a race for one exclusive lock store
nothing. A contended grant takes three. The table comes back with the store and not from a later read: otherwise two clients could each see
the other and both withdraw, for ever. A change that downgrades some bytes is never tentative, since withdrawing it would take back bytes
that another client may have locked. The price: a client that crashes between its second and third request blocks even a non-blocking
lock of its bytes until its session expires. Each client still reads the whole table, so the total work is quadratic.

## Attributes

| Option | Decision |
| --- | --- |
| A sealed value per field, stored unconditionally | No: a new format, and servers would see which field changes. |
| Combining, as for contents | No: a second queue and lease for a rare case. |
| **Thomas's write rule** | Chosen. It needs nothing from servers. |

The sealed attributes name the version and the fields of the last change. A loser whose fields that change has all set, after the loser's
first read, is ordered just before it and returns. A cached inode does not count as a first read, because the winner may then have finished
before the call began.

A modification time has a trap: it is bound to the generation that its client read, so a slow winner's time can precede a write that the
loser followed. The rule therefore compares generations too. Without that, `TestTimeThatPrecedesAWriteOverwritesNoLaterTime` fails.

## Starvation

A change that no other client overwrites must still win a round: a `Chown` among a steady stream of `Chtimes`, an extended attribute, or a
rekey's reseal. In `TestDistantClientChangesBusyInode`, a client with 50 ms of delay competes with four near ones. It won no round, and both its
calls failed after 30 s. Only the last option was built.

| Option | Decision |
| --- | --- |
| Backoff | No: the winner sees no conflict, so it never yields. |
| The leader favours a session after several conflicts | No: it cannot tell a starving call from successive calls that ended by Thomas's rule and will not return. |
| A first-in, first-out queue of reservations | No: a request that waits over 1 s is sent again, and each late copy would block the inode once more. |
| **One reservation per inode, on request** | Chosen. |

After three conflicts a client sends `ReserveInode`. The leader then delays other sessions' changes of that inode until the owner's has applied,
for at most 1 s. The compare-and-swap still decides, so the reservation lives in the leader's memory. The two calls now take 2.2 to 2.3 s of
simulated time together, in ten runs. Several starving clients get the reservation in no particular order, and it is too short for a round
trip above 0.5 s.

## Results

In `contention_test.go`, 100 simulated clients sent 5,049 lock updates and 4,458 attribute changes before, and now send under 400 of each.

1,000 SDK clients in one process made one call each at the same moment, on a new `dev up` cluster. The builds alternated, on a 32-core VM
whose load average from other work was 50 to 73. Each cell has three runs.

| Call | Build | Median, s | Maximum, s | Errors |
| --- | --- | --- | --- | --- |
| Shared lock | 7213ce6 | 30.0, 26.0, 30.0 | 30.1, 30.1, 30.0 | 697, 403, 737 |
| | New | 0.21, 0.29, 0.26 | 0.49, 0.53, 0.59 | 0 |
| `Chtimes` | 7213ce6 | 6.2, 4.6, 8.4 | 8.6, 6.0, 12.6 | 0 |
| | New | 0.05, 0.05, 0.07 | 0.06, 0.06, 0.09 | 0 |
