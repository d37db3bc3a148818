# term5: restarts at both ends of a broken link stopped the cluster

**Found by** a model reading the fix of [order1](order1-two-broken-links.md).

**Symptom.** With three metadata servers, one link was cut, and its two ends restarted 20 s apart. All three ran, and every call failed after 30 s.

**Cause.** A restarted replica regains its vote from the leader, or from a survey of every holder. Both needed the broken link.

**Fix.**

- A leader that has not reached a replica without a vote for 3 s hands over to a voter that does (`consensus/unreachable_learner.go`). It takes the group back only once it reaches that
  replica and the replica votes, because a catch-up can take any time.
- A third server forwards the survey of an unresponsive holder (`consensus/survey_forwarding.go`).

**Safety.** The rules of the barrier and the survey are unchanged, and so is `model/rejoin.pml`. The model has no links, and lets any voter campaign at any time, which covers a transfer.
Its `receive_report` reads a holder's state at one moment of the survey. A forwarded report is such a read too: the proxy stores nothing, and the response belongs to one call.
The report names its server and incarnation, so the second round still detects a restart.

**Rejected, reasoned only.** Forwarding `AddLearner` gains nothing, because the barrier arrives in Raft messages. A forwarded survey alone leaves the replica without a vote while the leader runs, so
the leader's crash would still stop the group.

**Cost.** One or two elections per group. A successor with a slow disk at first caused more ([survey3](survey3-repeated-transfers-to-slow-disk.md)).
The preferred leader stays a follower while the link is broken, or that replica's server is down. While a holder is down, each leading server makes one status call
per second through each other voter.

**Still open.** A server on an empty disk needs the cluster ID from enough peers, and that call is not forwarded. Release 3236469 fails in that case too. No transfer happens if no voter reaches the replica and can keep the group, or if the
link refuses only the replica's connections. If the leader's link to that voter is slow, service can stop ([survey1](survey1-broken-link-beside-slow-link.md)).

**Tests.** `TestServerRegainsVoteBehindBrokenLinkToLeader`, `TestPreferredLeaderReturnsWithLinkToRestartedServer` and `TestBothEndsOfBrokenLinkRestart` failed before.
`TestServerOnEmptyDiskGainsVoteBehindBrokenLink` is expected to fail. On real processes, no write failed or took over 1.6 s in three orders of restarts.
