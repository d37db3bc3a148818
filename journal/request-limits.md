# Request limits

## The problem

The limits counted encoded bytes, per connection and per role. [The server review](server-review.md) had concluded from reading that
one certified client could take gigabytes. A load generator confirmed it against `dev up --meta 1 --storage 3`. One certificate flooded
the metadata server for 6 s, while a second listed a directory of 512 symbolic links of 4,095 bytes, with a timeout of 3 s.

| Flood | Requests |
| --- | --- |
| Decoding | 32 connections × 200 lookups of 127 KiB, each with 65,000 empty list elements |
| Listings | 8 connections × 2,000 listings of that directory |
| Unread | 1,500 connections × 4 listings, read at 50 KB/s |
| Lock waiters | 8 connections × 2,000 waits on a file with a lock table of 3.75 MiB |

The table has the server's peak resident memory in MiB, from about 80 at rest. `GOGC=25` approximates the live data; the default of 400
adds garbage. A run was stopped at 10,000. Each cell is one run, with `GOMAXPROCS=4` on a busy 32-core VM. Before is a close ancestor of 736727f.

| Flood | Before | After | Before, `GOGC=25` | After, `GOGC=25` | Slowest call of the other client, before → after |
| --- | --- | --- | --- | --- | --- |
| Decoding | 3,749 | 2,309 | 848 | 556 | 0.46 s → 0.39 s |
| Listings | 5,742 | 2,494 | stopped | 860 | 2.3 s → 0.17 s |
| Unread | 7,408 | 4,428 | 6,035 | 1,240 | 2 of 4 timed out → 0.20 s |
| Lock waiters | stopped | 367 | 5,659 | 228 | server stopped → 0.07 s |

Decoding was the known fault, but the smallest: such a lookup ends quickly, so few are live at once. The responses were the large one.

## The design

**One account per certificate.** A limit per connection bounds nothing, because connections are free. A fixed limit per client does not
fit either: the benchmark runs thousands of clients under one certificate, and a customer may. So a client may have three times what
remains free (`internal/base/fairshare`). That needs no count of the clients, and two atomic additions. Both alternatives were only reasoned
about. With a ratio of 1 in place of 3, a server with 20,000 descriptors would refuse the 9,000th connection of one certificate.

**Requests count what they decode to.** The element count used reflection, and so ran only above 128 KiB. It now uses a table by field
number, and runs on every client request. The same pass refuses unknown and duplicate fields. No validation sees their bytes, yet a decoded
message aliases its whole payload, so a queued operation of 100 bytes could keep 8 MiB. The cost: a newer client cannot send a new field
to an older server.

**Large responses wait for a reservation.** A request type estimates its response (`internal/protocol/wire/response_memory.go`), and the transport
acquires that from the client's semaphore and then the server's. Refusing was rejected by arithmetic: at 6 MiB for a page, the 129th
concurrent listing of one certificate would fail, though most pages are tiny. A test requires an estimate for each response with a
list. Within minutes it flagged four methods that were added at the same time; one needed an estimate.

The price is that one certificate has 21 listings or 32 lock acquisitions in progress on a server, and that requests to a shard without a
leader keep their reservations until they fail.

**Lock waiters did not fit.** After the three changes above, that flood still passed 10,000 MiB in 5 s. A wait lasts up to 2 s and 2,000
waiters are normal, so it cannot reserve 4 MiB. But the client discards the table that a wait returns. The index key of a lock record
now holds its sequence, so a waiter reads 8 bytes, and its reply is empty. Plain reads of the table reserve, and peak at 1,017 MiB with `GOGC=25`.

**Replicated state.** From reading: a reader could store 256 KiB of locks under each of any number of file IDs, and any number of holds,
and one client could open all 100,000 sessions. Sessions are now shared by certificate. A shard does not know the owner of a session, and a
limit per session would multiply by 75,000, so pins, holds and locks are shared by volume. Unit tests cover these; no flood was run.

## Cost

Operations per second, in three alternating runs of 5 s on an idle 32-core AMD EPYC VM, 736727f against f946fe1. All rose from run to run.

| Workload | Before | After |
| --- | --- | --- |
| `small-write`, 512 clients | 21,226, 27,635, 29,884 | 24,666, 28,548, 30,101 |
| `small-files`, 512 clients | 9,484, 11,685, 13,227 | 11,785, 12,310, 13,073 |
| `sequential-read`, 64 clients | 4,101, 4,073, 4,334 | 4,193, 4,292, 4,269 |

At ten times the size, on the busy VM, under one certificate: `small-write` with 5,120 clients and `sequential-read` with 640 had no
error. An atomic append and a read back took 0.85 s for 64 MiB and 4.4 s for 640 MiB.

## Fuzzing

The request fuzzer now has three metadata servers and compares their databases. A random increment planted in the lock version failed all
three seeds. It also sends as a storage server, and as a metadata server that is no member. It does not send as a member, whose Raft
messages are trusted. New targets cover `server.toml`, the output of `cluster issue`, the membership file, WebDAV requests and the
kernel's description of a system call.

All 39 targets ran on one core of the busy VM: most for 8 to 20 s, and the request fuzzers for 7 minutes, which was 288 to 674 inputs each.
They found no fault in the product. The one failure was a new test invariant that added up the holds of different volumes.

About 200 variants of the client and server configuration, identities, an invitation and the PEM files, as editors save them, gave no
misreading and no crash. Reading showed that PEM files, unlike the others, were not accepted in UTF-16. Files with bare carriage
returns are refused.

## Left open

CPU time and a shard's proposal and combining queues are not divided. In the decoding flood the other client's median call took 0.14 s.
