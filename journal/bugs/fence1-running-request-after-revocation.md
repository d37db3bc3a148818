# fence1: a running request applied after its administrator's revocation

**Found by** a model fixing [term1](term1-queued-operation-after-revocation.md), by reading, and reproduced by another.

**Symptom.** An administrator's `rm` went through a proxy, because her link to the shard's leader was broken, and waited for the recall of a stopped mount's read lease.
The file existed after `cluster revoke-admin` had returned, and was gone 3 s later. In the simulation, a write whose blocks the relay was storing applied late too.

**Cause.** `revoke-admin` starts no key epoch, so no fence applies. It closes the client's connections, which cancels its requests, with two exceptions: a forwarded
request belongs to the proxy's connection, and a commit has no context.

`member revoke` was not affected in either case: it raises the key epoch fence before it returns. Nor was an administrator's direct `rm`.

**Fix.** Closing a client's connections also cancels its forwarded calls (`rpc/authorize.go`). Before each proposal of a commit, the leader checks that no administrator
was revoked since the commit's arrival (`meta/commit.go`). That covers the waits for the relay, an election and a share of a quota, and the operations in a combiner's batch.

**Rejected, without building it.** Comparing the version of the whole access log would make key rotations in any volume repeat relayed commits in all others.

**Cost.** A revocation makes other clients send their waiting commits once more. A forwarded call costs a context and a map entry.

**Tests.** `TestUnlinkBehindRecallDoesNotFollowRevocation` and `TestRelayedWriteDoesNotFollowRevocation` failed before, for administrators only.
On real processes, with each of three links broken in turn, the `rm` applied late in one case before and in none after. A member's never did.

## Waiting locks and proposed commands

**Symptom.** On real processes, a lock request behind a reservation was granted after `revoke-admin` had returned, in 2 of 2 runs. In the simulation, so was one after `member revoke`.
With syncs of 1.5 s on two of five metadata servers, the command exited with 0 within 0.1 s, and writes committed after that in 2 of 2 runs.

**Cause.** A delayed lock request had no second check, and no fence applies to locks. Nothing waited for the commands that leaders had passed to Raft.

**Fix.** After its wait, a lock request returns to its client if the access log has advanced (`meta/locks.go`). Once the gates have refreshed, `revoke-admin` commits a command without effect
in the cluster group and in each shard (`meta/cluster/barrier.go`). It fails and names each shard that has not committed it within 5 s.
The search for twins found that `StepSnapshot` accepted a removed metadata server, which it now refuses.

**Rejected, without building it.** A shard's position in the access log is no barrier: it can pass the revocation before the gate of the shard's next leader does.

**Cost.** `revoke-admin` takes two more commits in a row, and exits with 6 while a shard has no quorum or is very slow; the certificate is revoked all the same.
With syncs of 0.7 s it succeeded after 1.6 and 4.3 s, and with syncs of 1.5 s it exited with 6. Any change of access makes the waiting lock requests take another round trip.

**The check and the proposal** were not atomic. `Group.ProposeIf` now runs the check under the lock that orders proposals: the revocation count for commits and locks,
and for all others the context, which a revocation cancels before it returns. `TestCancelledProposalDoesNotFollowLaterCommand` failed before. No test stalls a commit there.

**Tests.** `TestLockBehindReservationDoesNotFollowRevocation`, `TestProposedWriteDoesNotFollowRevocation`, `TestAdministratorRevocationNamesStalledShards` and `TestServerOutsideTopologyCannotStepSnapshot`
failed before. On real processes, no lock was granted late in 4 runs.
