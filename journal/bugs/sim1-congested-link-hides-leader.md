# sim1: a call waits for ever behind one congested link

**Found by** a model running the simulation with lasting faults (seeds 22 and 31 of its first version).

**Symptom.** The link between two metadata servers was limited to 4 KB/s. One handed its shard to the other, as it should. But the other
kept sending snapshot steps for that shard, which it now led itself, over the congested link, and `CreateSnapshot` failed for as long as the fault lasted.
In another run, a storage server's heartbeats took 5 s to the leader, so it kept counting as down. A second one was down, and calls took 26 s.

**Cause.** A call asks a second server only if the first is silent, or has answered a ping that followed the request. Behind a congested link, bytes keep
arriving and the ping is as late as the request. The rule was meant for a client whose own link is slow, where further copies only add to the delay.

**Fix.** A request below 4 KiB also gets a copy once its link has taken 0.6 s longer than four round trips to the nearest server, unless the connection
is moving the client's own blocks. If the other server redirects to the congested one, it forwards the request, as for a broken link.

**Cost.** Such a call waits about 0.7 s, and is sent up to three times. A request with blocks still takes the slow link.

**Test.** `TestCallsBypassOneCongestedLink`. Both cases timed out after 30 s before the fix.

**Not shown** on real processes: with one link shaped to 64 kbit/s, snapshots succeeded before the fix too.

**First attempt.** A delay of 1 s equalled the timeout of queries between metadata servers. A shard then never cleaned up an expired session, so a crashed client's
lock stayed (seed 1178).
