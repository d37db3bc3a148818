# What the code assumes about its libraries

[The server review](server-review.md) checked these assumptions from memory. This one read `consensus`, `kv`, `seal` and `keyring`
beside the source of etcd raft 3.7.0, Pebble 2.1.7, age 1.3.2 and renameio 2.0.2, and searched the issue trackers of the first two.
It then reread the caveats of the security, reliability and members pages.

## Faults

| Assumption or caveat | What is true | Effect in the test before the fix | Change |
| --- | --- | --- | --- |
| After a background error, Pebble's calls return. | `flush` schedules itself again forever. `maybeInduceWriteStall` and `ingest` wait for it, and nothing cancels them. | A write-back and a restore were both still blocked at the timeout of 15 s. `Close` waits for them, so the process would not exit. | `callPebble` abandons the call when the database fails. |
| Pebble reports lost state. | Without its files it creates a new database. `versionSet.load` takes any invalid manifest record for the end. | A single server without its database started. Three of them elected a leader without the data. | A database that is behind its log counts as an empty disk. A single server refuses to start, also without its log. |
| A block that authenticates is genuine. | Any epoch's key was accepted, and a storage server knows all of the associated data. | A storage server with a revoked member's key replaced a later block, and the read succeeded. | A block must have its extent's epoch, and the edge block that of the length. |
| "The name key does not change." | That leaks later names to a revoked member. | Not run before the fix; a planted equivalent fails. | [It rotates.](name-key-rotation.md) |
| "Lock records are exempt" from the epoch check. | They hold byte ranges. | A record under the retired key reached a disk. | No exemption. |
| age bounds the cost of a passphrase. | It accepts a work factor of 22, which is 4 GiB. | A file that claimed 21 ran scrypt for about 9 s, and was answered with "the passphrase is incorrect". | The limit is 20. age writes 18. |
| renameio is durable. | Its README promises atomicity only, and it does not sync the directory. | No test: it takes a real power loss. | `atomicfile` syncs it, for identities, configurations and keyring heads. |
| A newer version is named as the cause. | Three formats blamed something else. | A keyring head was "malformed", a layout marker differed from "the configuration", and a configuration had an "unknown key". | They report the version. |

The security page also said that a reader needs a *metadata* server to forge data. A storage server is enough, because all
members hold the same keys. The page now says so.

## Confirmed

### etcd raft

| Assumption | Where the source confirms it |
| --- | --- |
| Only the responses attached to `MsgStorageAppend` promise durability. | `send` puts exactly `MsgAppResp`, `MsgVoteResp` and `MsgPreVoteResp` into `msgsAfterAppend`, those to itself included. |
| Reporting entries as stable before the sync is safe. | `MsgStorageAppendResp` only calls `stableTo`. Commitment counts `Match`, which the deferred responses raise. `reset` sets a new leader's own `Match` to its last index, but those entries have older terms and are not counted. |
| The commit index need not be stored, and `Advance` is not called. | `MustSync` ignores it, and `loadState` only checks its range. `acceptReady` prepares no steps in asynchronous mode. |
| A read may be repeated with the same context. | Heartbeats carry a counter that each term resets (`read_only.go`), not the context. **This depends on the version:** reused contexts gave etcd stale reads ([issue 20418](https://github.com/etcd-io/etcd/issues/20418)). Check it again before a downgrade. |
| A single voter skips the check for a commit in its term. | `IsSingleton` comes first in `stepLeader`, so `requestReadIndex` makes the check itself. |
| A forwarded read or transfer is harmless. | It keeps its `From`, so `receive` drops it. Forwarding a transfer that has a term would panic in `send`, but takes a second leader in that term. |
| A refused proposal was not appended. | Each `ErrProposalDropped` precedes the append. |
| A leader can change its learners alone. | Quorums for commits, votes and reads use `trk.Voters`. `ApplyConfChange` needs no entry. |
| A snapshot can bypass Raft. | An acknowledgement ends `StateSnapshot` once `Match+1 >= firstIndex`, and a later `ReportSnapshot` is ignored. |
| A heartbeat never commits beyond the follower's log. | It carries `min(Match, committed)`. Both ways to rejoin make `Match` true again or void the term. |
| Entries are not modified through an alias. | `appendEntry` clones proposals. `memoryLog.Entries` returns a new slice, and received data is copied. |
| The library never exits. | The default logger's `Fatalf` would, but nothing calls it. |

### Pebble

| Assumption | Where the source confirms it |
| --- | --- |
| Without a log, a crash leaves a prefix of whole batches. | `flush1` flushes a prefix of the queue in one version edit. |
| `AsyncFlush` covers every earlier batch. | It returns the channel of the newest memtable. |
| An ingestion is durable and ordered after earlier writes. | `ingest` syncs the directory, and waits for overlapping memtables unless it is flushable, which is disabled. `Finish` syncs each table. |
| Every background error is fatal. | A compaction that an excise cancels is not reported (`handleCompactFailure`). A failed `statfs` or read of table statistics is, and stops the server; that is accepted. |
| The format is pinned. | Both databases set `FormatColumnarBlocks`, and `Open` refuses a version that it does not know. |
| `Fatalf` must not return. | Callers go on after it, as after a failed manifest sync. The logger panics. |
| Options of level 0 apply to all levels. | `EnsureL1PlusDefaults` copies the filter and the compression. |

`kv` copies each key and value before the iterator moves, and uses no range deletion. That an open iterator outlives an excise
was not traced through the source.

### Syncs and cryptography

These were read against the code here, and against the contracts as remembered.

- A failed sync is never repeated: the file system that retries `ENOSPC` does not wrap `Sync`. Recovery rewrites the last group commit.
- Each log header records the synced size, which tells damage from a torn tail, except in the last group commit. A replica that
  loses that one is an old disk, which the rejoin rule covers.
- HKDF-Expand without Extract needs a uniform key. Each input is random or the SHA-256 of a secret, and no label is a prefix of another.
- XChaCha20-Poly1305 has 192-bit random nonces and does not commit to its key. Every key is first checked against a signed commitment.
  The limit of 64 bytes on a commitment now has a test.

## Versions

The RPC preamble, log records, both data directories, the applied index, keyring statements, invitations, heads, configurations and
backups each carry a version, and have a test that a newer one is refused. The fragment index has the check but no test.

The version in the associated data was `format.Version`, so raising that for any other format would have made all stored data
fail authentication. It is a constant of `seal` now. A replica answers an unknown command with an error and goes on, so a new kind of
command must raise `format.Version`: the preamble then keeps old and new servers apart.

## Kept: what a conflicting append reveals

An append that conflicts shows whether it would have crossed a block boundary on the stale length. The options were only reasoned about:

| Option | Result |
| --- | --- |
| Always upload one more block | The commit still names the block count. |
| Always take the lease first | An append to a cached edge takes 2 round trips instead of 1. An attempt that loses its lease still reveals the bit. |
| Seal the block count, and send its key after the check | The same extra round trip, and the server can refuse after it has the key. |

A server learns the block count from the last message of a successful append, and can always refuse after that message. So no
protocol removes the bit. It is the one that the server would have learned by ordering this append first, and the request still depends
only on the blocks that the attempt touches. After one conflict a client uses the queue for as long as the file is shared.

## Left open

- With a metadata server, a revoked member can forge any value under a retired key. That needs an authenticated map.
- `fsck` authenticates blocks without comparing their epoch with the map.
- A cluster's only metadata server cannot tell damage to its last group commit from a torn tail.
