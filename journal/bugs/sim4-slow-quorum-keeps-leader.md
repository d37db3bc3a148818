# sim4: a leader with only slow links to its quorum keeps leading

**Found by** a model running the simulation with lasting faults (seeds 176 and 182 of its first version).

**Symptom.** All links of one metadata server to the others carry 4 KB/s, or one does and the other is broken. Calls to the groups that it leads
fail after 30 s, although the other two servers are a quorum with a fast link. If it leads the cluster group, a round trip of 0.7 s is enough to fail
some creations of snapshots.

**Cause.** Raft's leader steps down only if its quorum is silent, and followers campaign only if their leader is. Late messages count as contact on
both sides. The handover in `consensus/handover.go` covers a slow link to the cluster group's leader, but it needs a follower that has caught up, and does
not apply to the cluster group itself.

**Fix** (`consensus/slow_leader.go`). A voter whose read indices have been late (1.2 s) for another 2 s pings the other voters. If a quorum without the leader answers within 200 ms,
it starts a pre-vote, and grants others' requests for votes although it hears from the leader. It keeps following the leader meanwhile, so a lone attempt changes nothing.
A term's first commit gets 10 s, because a leader with slow syncs grants no read index before it.

**Rejected, reasoned only.** A leader that steps down: its queued messages keep resetting the followers' timeouts. A follower that ignores its leader: that ends slow but working
quorums. The smoothed round trip as the signal: it grows by a quarter per sample, and misses a queue on the leader's own connection.

**Cost.** A leader that is so overloaded that it answers nothing within 1.2 s for over 3 s is replaced too, if its followers are not. Links that are slow but have shorter delays change no leader.

**Tests.** `TestLeaderBehindCongestedLinksIsReplaced` failed in 6 of 12 runs before, and in none of 25 after. `TestLeaderIsReplacedOnlyByQuorumWithFasterLinks` also has the cases that must cause
no election. The seeded lasting faults no longer leave this case out.

On real processes under load, with a proxy that limited the cluster leader's connections to 4 KB/s, 48 of 50 creations failed before and none after (longest 5.4 s; one run each).
With a shard's leader as the victim, both builds passed.
