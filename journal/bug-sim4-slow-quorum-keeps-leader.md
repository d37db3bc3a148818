# sim4: a leader with only slow links to its quorum keeps leading (open)

**Found by** a model running the simulation with lasting faults (seeds 176 and 182 of its first version). It was not tried on real processes.

**Symptom.** All links of one metadata server to the others carry 4 KB/s, or one does and the other is broken. Calls to the groups that it leads
fail after 30 s, although the other two servers are a quorum with a fast link. If it leads the cluster group, a round trip of 0.7 s is enough to fail
some creations of snapshots.

**Cause.** Raft's leader steps down only if its quorum is silent, and followers campaign only if their leader is. Late messages count as contact on
both sides. The handover in `consensus/handover.go` covers a slow link to the cluster group's leader, but it needs a follower that has caught up, and does
not apply to the cluster group itself.

**Not tried.** A follower whose read indices have been late for several seconds could ignore its leader, so that two such followers elect another. The
risk is an overloaded leader, whose followers see the same delay: elections would then add to the overload. A follower would first have to show that its
link to another follower is fast.

**Test.** `TestLeaderBehindCongestedLinksIsReplaced` showed it in 11 of 21 runs after the timeouts began to [follow the round trip](bug-core2-fixed-timeouts-on-slow-links.md).
`admitLinkFault` keeps the case out of the seeded runs, and goes with the fix.
