# rev2, raft10, meta4, raft3, raft5, rev3, raft9: force-rejoin ignored the followers' logs

**Found by** models that reviewed the design, tested the metadata servers and followed each other's leads.

**Symptom.** With five servers and three replicas, `force-rejoin` discarded a key epoch that two intact servers had, so no file of the volume could be read
(rev2, raft10). Those servers never caught up (meta4), served a revoked member from the discarded state (raft3), and made Raft panic (raft5, rev3, raft9).

**Cause.** The survey asked only the voters of the cluster group. The new leader overwrote indices that the followers had committed, and Raft acknowledges
a committed index without comparing terms.

**Fix.** A survey that finds half of the voters lost or empty is a recovery. It needs a report from every server that is not declared lost, and the holder copies the best log,
with a snapshot if need be, before it votes. It then skips to a new range of 2^32 terms: the lost voters may have used terms that nobody else saw. A replica whose committed
entries conflict with an append of a later range stops its server. A leader ignores an acknowledgement past its log, and offers no snapshot at index 0.
A topology whose entry was lost is committed again.

Rejected: resetting the followers cures meta4 and erases the last copy of the key. A snapshot alone misses the entries that a restarted follower has not applied.
Letting a follower campaign needs a configuration that no log has.

**Cost.** A recovery waits for every metadata server that `--lost` does not name, and needs feature level 2 on all servers. `model/check.sh` took 26 s more, of 362 s.

**Limits.** An entry that was committed only through a later, lost entry can be missing from the best log; no survivor can tell. Data under a key epoch that no survivor had was lost too,
until the fix of [raft10-no-copy](raft10-no-copy-data-outlives-its-key.md). The blocks of a volume whose creation is lost in that way stay, without a key.

**Tests.** `TestRecoveryKeepsLongestLog`, `TestRecoveryWaitsForEveryFollower`, `TestReplicaWithDiscardedCommitsStops`, `TestTopologyChangesAfterRecoveryLostItsEntry`, and the `LOST`
configurations of `model/rejoin.pml`. The script of raft3 expects a member to have access right after the recovery, and so is inconclusive. It passes with `backup confirm` added at that point.
