# net1, net2: a session's renewal waited behind relayed blocks

**Found by** a model testing the fixes for slow links.

**Symptom.** A connected client lost its session, locks and pins, and its writes failed with "outcome unknown". In net1 the link was a steady
2 Mbit/s and there were three metadata servers. In net2 the link's rate fell from 20 to 1 Mbit/s.

**Cause.** `RenewSession` shared a FIFO connection with relayed blocks. The transfer window bounds that queue only at the rate measured earlier (net2), and
counts a commit once, although redirects and probes send it to several servers (net1). Every test of slow links had one metadata server.

**Fix.** A renewal that blocks have delayed by 1/15 of the session's timeout (1/3 on a local network) is repeated on a connection of its own
(`internal/client/session/renewal_connection.go`). The first renewal that is not delayed closes that connection.

**Rejected.** A permanent second connection would double the descriptors on the cluster group's leader. Opening one for any late renewal would make all
clients dial a server that is overloaded or paused.

**Cost.** One handshake and one descriptor while a client's link is backlogged, and one per follower if the leader is slow too.

**Tests.** `TestSessionSurvivesQueuedBlocks`, both of whose cases fail without the fix, and `TestRenewalConnectionExistsOnlyWhileBlocksAreQueued`.

## Commits sent to followers

The session survived, but a `put` in that test still timed out in 1 of 30 runs.

**Cause.** At 500 kbit/s, a server's reports of progress were over 600 ms apart. It so counted as unresponsive, and each commit of 200 kB went to all three servers.
And once a follower had redirected a commit, the time of that upload counted as time for which the leader had held the next copy.

**Fix.** A request of 32 KiB or more that is still in transit gets another copy only after 2 s of silence. After each of its first three failures, its time on the link is measured anew.

**Cost.** Such a commit turns from a dead leader to the others after 2 s instead of 0.6 s.
