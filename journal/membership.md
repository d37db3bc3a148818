# Members, revocation and authorization

## The problem

The first keyring had one administrator, whose key was the root, and it carried every grant inside its signed records. Any client
certificate could call any method, including `ForceRejoin` and a commit in another client's session. Shards could fence a key epoch, but
nothing told them to. The targets were 30,000 members in a volume and 100,000 volumes, an open under 100 ms, a revocation under a
minute, and a check that 200,000 requests a second can afford.

One design was built. The alternatives below were only reasoned about, unless a figure is marked as measured.

## Where members live

| Option | Why not |
| --- | --- |
| Grants inside the records, as before | A hybrid grant has about 1.7 KB, so each epoch would add 50 MB to every open. |
| One chain record per approval | 30,000 Ed25519 verifications per open take seconds, and concurrent approvals race for the head. |
| Independent signed approvals, and nothing else | A server can replay a revoked member's approval at the next rotation, and the administrator wraps the new key to it. |
| **Independent approvals, and a hash of all of them in each record** | Chosen. |

An approval names its epoch. At a rotation, those from earlier epochs must hash to what the last record signed, and only the newer ones
need a signature check. Approving is constant work and conflicts with nothing but a rotation. Opening reads no member but the caller.
Signatures are checked only on the last record and on those that change the administrators; the hash chain covers the rest.

The server recomputes the member hash and verifies signatures before it accepts either. Clients do not rely on that, but without it an
administrator could store one bad approval and so block its own revocation for good.

The root key moved from the administrator to the recovery identity. With the root on a laptop, that laptop could never be revoked, and the
recovery identity could read but not appoint a successor.

## Certificates for members

The administrator of one volume must be able to invite, and does not hold the authority's key. Self-signed member certificates would have
let anyone on the network past the handshake. Instead the metadata servers' certificates are issuers. Whatever such a certificate's subject
says, it counts as a member and is named by its own public key, so a metadata server cannot mint an administrator or another server.

## The fence was not enough

The plan was to propose the shards' key-epoch fence and be done. But a client that has not heard of the revocation puts its blocks *before*
its commit is refused, and a refused commit or create is already in the Raft log. New plaintext would lie on disk under the key that the
revoked member has. So the epoch is checked with the role, before any handler runs, on both kinds of server.
`TestTrapRetiredCiphertextReachesNoDisk` collects the nonces of refused requests and searches every disk for them. With only the fence, it
finds them (measured, by removing the check).

That makes a revocation wait for storage servers too. Each server's cache has a 5 s lease, renewed every second. The leader asks every server
to refresh, and waits out the lease for any that does not answer. Asking metadata for each request would add a round trip. Signed capabilities
would make every revocation wait for their expiry.

The early refusal created two ways to a wrong answer, both found by reading:

- The client repeated a namespace change under a *new* operation ID after `StaleKeyEpoch`. If the first copy had applied and the gate refused a
  resent copy, the change ran twice. The shard now leaves the operation pending, and the client keeps its ID.
- A resent copy can get `PermissionDenied` after the first copy applied. `Abort` therefore needs only the session, no role, and the client asks
  it before it reports a failure.

Two existing tests failed on the first version of the gate, and both were right. The nonce audit found that a put was dropped if its connection
ended during a cache miss; the decision now outlives the connection. A storage test found that a server took access rights from the metadata
servers of another cluster; it now waits for its placement map.

A commit's combined operations belong to other sessions, so the session check cannot cover them. Unchecked, any writer could finish any
client's operation, in any volume. They must now be a subsequence of the batch that the commit's lease was granted.

## Servers that never return

A drained server that was switched off stayed in the placement map, so every revocation waited 5.5 s for its lease, volume after volume.
Skipping servers without groups would be unsound: one that is cut off keeps its old map and lease, and serves from them. Heartbeats do not
bound the lease either, because a server with a stalled disk is marked down and still renews it. So a server that is down and holds no
group is refused leases, and the leader records in the map when the last one has expired. Keeping that time only in the leader's memory
would have brought the wait back after each election. Deleting the entry was not an option, because groups and feeds name servers by index.

## Rekey

A checkpoint file was unnecessary: each extent and sealed value shows its epoch, so a second run skips what is done. It lists inodes instead of
walking the tree, which a concurrent rename would defeat. An ordinary commit would have set every file's modification time to the day of the
rekey. Restoring the time afterwards is not atomic, and sending it with the commit would reveal a sealed time. So a commit can be marked as a
reseal, which keeps the commit time and counts the generations that an explicit time survives.

## Measured

All on a 32-core AMD EPYC that other work kept at a load average of 20 to 80, at the lowest priority. `docs/members.md` has the figures for open
and revoke: about 5 ms and 2 s at the target size.

| Measurement | Result |
| --- | --- |
| Adding 30,000 members; creating 100,000 volumes with 32 calls in flight | 1.8 s; 20 s |
| Revoke with 30,000 members, client limited to 2 cores | median 13 s, maximum 25 s of 3 |
| `keyring.Open` with 1, 100 and 3,000 epochs | 0.4, 1.0 to 1.3, and 14 to 18 ms |
| Cached check of a commit, 9,000 members in rotation, 1 thread | 1.7 µs, no allocation |
| The same on 8 threads | 97 and 146 ns per check, or 0.8 to 1.2 µs of CPU |

The check is three lookups in `sync.Map` and a clock read. It is slower than expected and was not profiled. At 200,000 requests a second it
costs at most a third of a core over all servers. `bench` with the default configuration connects as an administrator of the cluster, which skips the role lookup.

On real processes, 16 clients of a member ran the mixed workload for 8 s through two revocations and two rekeys of about 15,000 blocks each,
with no error and no wrong answer.

Six faults were planted one at a time, and a test caught each: no epoch check, no wait for the refresh, connections left open, combined operations
unchecked, member hash unchecked, and no purge of a deleted volume.

## Not done

- The name key never changes, so a revoked member with a metadata disk can test guesses of names. Changing it means moving every entry.
  That was wrong: [it now rotates](name-key-rotation.md) without moving any.
- The root's approval of a volume creator, and a server's certificate, cannot be withdrawn.
- Starting an epoch scans the volume's grants inside one Raft command of the cluster group. Its pause was not measured by itself.
