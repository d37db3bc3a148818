# fence1: a running request applied after its administrator's revocation

**Found by** a model fixing [term1](bug-term1-queued-operation-after-revocation.md), by reading, and reproduced by another.

**Symptom.** An administrator's `rm` went through a proxy, because her link to the shard's leader was broken, and waited for the recall of a stopped mount's read lease.
The file existed after `cluster revoke-admin` had returned, and was gone 3 s later. In the simulation, a write whose blocks the relay was storing applied late too.

**Cause.** `revoke-admin` starts no key epoch, so no fence applies. It closes the client's connections, which cancels its requests, with two exceptions: a forwarded
request belongs to the proxy's connection, and a commit has no context.

`member revoke` was not affected in either case: it raises the key epoch fence before it returns. Nor was an administrator's direct `rm`.

**Fix.** Closing a client's connections also cancels its forwarded calls (`rpc/authorize.go`). Before each proposal of a commit, the leader checks that no administrator
was revoked since the commit's arrival (`meta/commit.go`). That covers the waits for the relay, an election and a share of a quota, and the operations in a combiner's batch.

**Rejected, without building it.** Comparing the version of the whole access log would make key rotations in any volume repeat relayed commits in all others.

**Cost.** A revocation makes other clients send their waiting commits once more. A forwarded call costs a context and a map entry.

**What remains.** A command that was passed to Raft before the revocation still commits, so a slow disk can delay it past the command's return.
A lock request that waits behind a reservation or a writer is still granted, and lasts until the revoked client's session expires.
`TestProposedWriteDoesNotFollowRevocation`, which stalls the shards' replication, and `TestLockBehindReservationDoesNotFollowRevocation` show these in the simulation, and are expected to fail.
Neither was run on real processes, and the wait behind a writer is known only by reading. No fix was tried.

**Tests.** `TestUnlinkBehindRecallDoesNotFollowRevocation` and `TestRelayedWriteDoesNotFollowRevocation` failed before, for administrators only.
On real processes, with each of three links broken in turn, the `rm` applied late in one case before and in none after. A member's never did.
