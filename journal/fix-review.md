# A review of the fixes

About 70 commits had landed within an hour. This review read every change to an existing test, and the new code for certificates,
request memory, standby combiners, the kernel's size and locked reads.

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TestFullDisk` | Staggered restarts replaced simultaneous ones | A case was lost. Both run now. |
| `FuzzCheckHead` | Accepted either of two errors for any input | Weaker. It now expects the one that fits the version. |
| `TestSlowCallIsNotTakenForSilence` | The age of the last answered ping rose from 400 to 1,200 ms | Weaker, but it follows the deliberate backoff of pings. |
| Offsets in combined requests | `standby_lease` is masked | Sound: it repeats a masked random ID. A planted leak of the offset failed the test. |
| Equal replicas | Moved to `simcluster` | Sound. A planted random value in a shard failed the test. |

## Certificates

A revoked device cannot renew, a server cannot certify a server, and the list of revocations only grows. Two smaller faults had failing tests:

- A stored revocation kept unknown fields, which its signature does not cover. Servers refuse a client's request with an unknown field. So
  a compromised server could hand an administrator one such revocation, and block all later ones. Each feature was right by itself.
- A renewal checked the certificate's name but not its role. A metadata server could list a client as a server and have it renewed.

## `RWF_APPEND` under write-back

The mount ignored the flag, so an append could replace another mount's data ([the kernel's stale size](stale-kernel-size.md)). A caller that
can be traced is now exact. For the others, every sequential write may be an append.

| Option | Verdict |
| --- | --- |
| Write each one through (reasoned) | It ends write-back for most non-root mounts. |
| Fail the batch if the file has grown (reasoned) | Mounts that fill separate regions would lose their batches. |
| Check the size at a batch's first change (written, then replaced) | A database that writes one page and then overwrites at the stale size would lose its batch. |
| **Check it at a batch's first such write, and fail the commit only if one would replace data** | One round trip per batch. Two mounts that race get `EIO`, and nothing is replaced. |

`dd` of 8,000 blocks of 4 KiB with a final `fsync`, in MB/s, alternating, on 32 cores at a load of about 100. The noise is as large as the effect.

| Caller | Before | After |
| --- | --- | --- |
| Traced | 29, 48, 70 | 32, 27, 44 |
| Not traced | 74, 29, 39 | 40, 50, 51 |

## Read without a finding

Reservations of response memory are released on every path, and none is taken while another is held. Clients that share a certificate share
its 128 MiB of reservations, which admit 32 lock acquisitions at a time on each server. The others wait. That was not measured.

## Other inputs of the same kinds

| Fix | Other inputs | Result |
| --- | --- | --- |
| [The bound on drafts](length-oracle.md) | A server that refuses each commit with one of 25 error classes or 3 statuses, on a new base each time | At most 6 drafts. |
| One key per attempt of a revocation | A server that shows an approved device as an open invitation | **`member revoke` succeeded without a new key.** It now always starts an epoch. |
| [Contended locks](contended-inodes.md) | 1,000 clients: disjoint exclusive locks, downgrades, partial unlocks, `TryLock`, one mutex | No error. The slowest call took 1.0 s, or 4.9 s for the mutex. |
| Contended attributes | 1,000 clients: `Chown`; one extended attribute | No error, but medians of 0.07 s and **11.6 s**. Thomas's rule would need to know that the winner did not read the old value. |
| Racing creations | `O_TRUNC`, `O_APPEND`, `O_EXCL`; against renames and other types | **`ESTALE`** [against other types](stale-names.md#a-creation-meets-another-type). |
| `get` without `chmod` | Injected errors of six system calls | **A refused `ftruncate` or `fsync` deleted the download.** Both are optional now. An I/O error still fails it. |
| Aliases | `truncate` and `link` of an alias, through an `O_PATH` descriptor | **A deadlock** in the first round. The truncate now applies, like another client's. |
