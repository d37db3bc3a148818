# term1: a queued operation committed after its member's revocation

**Found by** a model testing the commands.

**Symptom.** A member's `truncate` waited in the queue of a shared log behind a slow append. Her process was suspended, and she was revoked. About 10 s after
`member revoke` had returned, the log was emptied. An append did the same, and so did a demotion to reader and `cluster revoke-admin`.

**Cause.** The gate checked an operation only at its submission. The combiner then committed it with its own role and under the new key, so the key epoch fence did not apply.

**Fix.** The gate records the key epoch at which each device's role last changed (`internal/server/access/recheck.go`). The leader returns an operation that was sealed before
that to its client, whose resubmission passes the gate again. If the operation is in a granted batch, the leader refuses the combiner's commit, relayed or not.
A commit under the new epoch passes the gate only after the gate has that record, and the fence refuses one under the old epoch. No format or request changes.

An administrator's certificate does not identify a device, so any role change in the volume returns such a client's operations.

Twins:

- `revoke-admin` starts no epoch, so a direct commit that waited for the recall of a read lease also applied later. The client now sends a commit again if the access log has advanced during its recall.
- A deleted volume was not affected: the gate refuses the combiner's own commit.

| Rejected, without building it | Why |
| --- | --- |
| Refuse every operation of an earlier epoch | Each key rotation would cost the appends of a granted batch a draft, as in [rec2](rec2-key-rotations-stall-log.md). It misses `revoke-admin`. |
| Answer with `StaleKeyEpoch` | The queue keeps an operation's first copy. A client that has already loaded the new key would ask for an epoch that does not exist. |

**Cost.** A refused batch ends the combiner's term, and costs each of its appends one copy. With 20 role changes in a row under appenders with administrators' certificates,
the longest append took 1.0 to 2.5 s in three simulated runs, and none failed. A gate keeps one map entry for each role that has changed since its start.

A revoked administrator's requests that the server is already executing are [fence1](fence1-running-request-after-revocation.md).

**Tests.** All 12 cases of `TestQueuedTruncateDoesNotFollowRevocation` failed before, as did `TestWriteBehindRecallDoesNotFollowRevocation`. `TestRepeatedRoleChangesFailNoAppend`
covers the other writers. On real processes, the reproduction script passes with a truncate, an append, a demotion, and a revocation between a deletion and an undeletion.
