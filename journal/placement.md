# Placement of groups on storage servers

## Problem

Each placement group needs three servers in different failure domains, on 6 servers of one laptop as
well as on 80 in ten racks. Servers fail, return, join and drain while clients write. No step may
lose an acknowledged fragment, and each moved group costs a full copy of its data.

## An explicit table, changed greedily

| Option | Assessment |
| --- | --- |
| Rendezvous hashing or CRUSH | Reasoned about only. The map is small, but balance is statistical: at 77 groups a server the standard deviation is about 9, or 11%. One change also moves all affected groups at once, so bounding the moves needs a table of exceptions anyway. |
| A table in the cluster group | Built. It costs about 10 bytes a group, and every move is an explicit, fenced step. |

The planner gives a group to the least loaded server of a new failure domain, and balances by taking
from the most loaded. Ties are broken pseudo-randomly, so that a server has many peers to repair from.
Figures from `go test -v -run Layouts ./internal/protocol/placement`:

| Servers, domains, groups | Groups a server | Peers of one server | Adding one: moves / groups gained | Losing one: moves / groups lost |
| --- | --- | --- | --- | --- |
| 6, 6, 256 | 128 | 5 | 109 / 109 | 110 / 109 |
| 6, 2, 256 | 128 | 5 | 109 / 109 | 111 / 109 |
| 9, 3, 256 | 85-86 | 6 | 64 / 64 | 64 / 64 |
| 80, 80, 2,048 | 76-77 | 67 | 75 / 75 | 75 / 75 |
| 80, 10, 2,048 | 76-77 | 66 | 75 / 75 | 75 / 75 |
| 200, 1, 1,024 | 15-16 | 30 | 15 / 15 | 15 / 15 |
| 200, 200, 256 | 3-4 | 8 | 3 / 3 | 3 / 3 |

The last row shows that the group count must grow with the cluster: 3 against 4 groups is a 33%
difference in data. Balance counts groups, not bytes, so servers of unequal size are filled equally.

## When a move ends

These rules were reasoned about, and only the last was built.

1. *When the new server has everything.* That preserves the number of copies only if the new server
   replaces exactly one other. After a target dies and is replaced, two previous servers are dropped
   for one new one.
2. *When all three have everything, one change at a time.* This deadlocks when two servers of a group
   are dead: the first move waits for the second server, whose replacement waits for the first move.
3. *When all three are up and have everything, but a lost server of a moving group is replaced too.*
   Every server that leaves stays a previous server until the end, including a dead target, which may
   hold one of the two copies of a put made during the move.

A block that every holder says it lacks does not keep a move open, since no previous server can
contribute it. A block that an unreachable holder may have does.

The limit on concurrent moves counts only those in which some server is copying. If it counted open
moves, a few that wait for a dead server would stop all repair.

## Review

A review against the design found two faults. Each has a test that failed before its fix.

- A drain could fill all move slots, so the groups of a lost server waited for moves of 350 GB each. Repairs now have slots of their own.
- A drain put two copies in one failure domain while the only other server of the drained one's domain was restarting. It now waits until that
  server returns or is evicted. A repair does not wait, since a third copy matters more than its domain.

Growing from 3 to 80 servers in ten unequal racks left loads within one group of each other, and every group in three racks, for 10 seeds.

## Failure detection

The leader measures timeouts in service time: a tick counts only after a quorum has confirmed the
leader, and for at most two tick intervals. With wall time, a leader that resumes after a pause would
expire every session and evict every server before it read their queued messages. A leader that reaches
its peers but no client still expires sessions, because it cannot tell that from dead clients.

No server is evicted while more have just failed than are up. That pattern suggests a partition, and
the survivors may lack the space.

One test failed at first: a change of leader marked live servers down. The test sent the heartbeats of
six servers from one goroutine, so their six failovers added up to more than the 3 s timeout. With
concurrent heartbeats, as real servers send them, the map does not change.

## The limit on moves

With 64 moves per cluster, at most 64 servers copy at once, whatever the cluster's size. The default is now one move per server that can
take groups, and at least 64. `TestRepairRateGrowsWithServerCount` runs the planner on a model in which each server holds 24 groups and copies one per round:

| Servers lost | Rounds with 64 moves | With one per server |
| --- | --- | --- |
| 10 of 100 | 4 | 3 |
| 100 of 1,000 | 38 | 3 |

Three is the minimum, since each survivor must copy 2.7 groups. A limit per target was not needed: choosing the least loaded server already
spreads the moves. The model ignores the sources' bandwidth and the network between racks.

## Unequal servers

Balance by number filled the smallest server first. Each server now has its capacity in the map, and the planner lowers the sum of load² / capacity, which for equal servers
gives the moves that it gave before. Nine servers of 10 to 40 TB end within 2 groups of their shares of 3,072 copies (`TestGroupsFollowCapacities`).

| Option | Result |
| --- | --- |
| Balance the free bytes | Not built. They change with every write and with garbage, so groups would never rest. Groups are equally large anyway. |
| Take the capacities from the heartbeats alone | Not built. A new leader has none at first, and would balance by number. |
| **Record them in the map, with a tolerance of 5%** | Chosen. |

The first version followed a lower capacity after one eviction delay. The test of a hung drive showed that this moves groups off a server that has just repaired them on its other
drives, so it now waits 30 delays. A larger server also gets more requests; nothing balances those.
