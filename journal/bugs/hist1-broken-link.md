# hist1, meta2, hist2, meta3, meta10, core2, known27: a replica without a leader is trusted

**Found by** models checking histories (hist), metadata servers (meta) and the core (core2). The documents admitted known27.

**Symptom.** While one link between two metadata servers was broken or slow, a shard refused every mutation, `put` ended with "outcome unknown",
or a dead client's locks stayed. Every group had a quorum. A moving shard waited 5.3 s for a new leader that had not applied its log.

**Cause.** A server read its own replica of another group whenever it had one. It handed its shards over only if its replica of the cluster
group lagged behind a *known* leader.

**Fix.** `consensus/contact.go` has one predicate: the leader was heard within an election timeout, and read indices arrive within two. Without
it, a server asks another replica, hands its shards to a peer that reports contact with the cluster group, and takes none back. Heartbeat
responses also report an apply backlog, and such a replica is not handed a group.

Raft's own "has a leader" was not enough, because a replica without a vote never drops it. Recent messages were not enough either: behind a
congested link they keep arriving, late. Letting the access gate ask another server would have restored service, but the shard would never
have applied revocations.

**Cost.** An idle follower requests one read index per second and group. While a shard has no quorum, each background query of it takes 1 to 2 s.

**Tests.** `TestOneBrokenLinkFailsNoCall`, and `consensus/contact_test.go`. Stalling `Apply` to make a backlog hung the test, since it holds a
mutex that stops the virtual clock.
