# The mount's gaps to CephFS

## Problem

The mount lost to `ceph-fuse` in most work that one program does in sequence. A throwaway build logged every FUSE request and every call to a server, with its time. On a LAN, with leases:

| Work | FUSE requests | Calls that the program waits for | Where the time goes |
| --- | --- | --- | --- |
| A write of 1,000 bytes and `fsync` | 2, with 2 files of `/proc` | A put, a commit, and a get if the block is not cached | 1.7 ms: put 0.58, commit 0.64, get 0.14. On tmpfs it took as long, so it is wakeups, not the disk. |
| A write of 1 MiB | 2, with 3 files of `/proc` | A put and a commit | 10 ms: the put 6, the commit 1, copying and sealing 2.5 |
| `git clone` of 52 files | 5,300, of which 4,600 are `GETATTR` and `LOOKUP` | 146 writes, 94 creations and 60 other changes | Those changes take 60%, and the answers from leases 10%. |
| `rm -r` of files that another mount has listed | 6 per file | A change, a recall and the change again | 2.3 ms per file instead of 1.1 |
| 16 databases | 2.2 writes per transaction | As for small writes | A checkpoint commits each page alone. |

## Each change by itself

Three alternating runs on 12 CPUs of a busy machine, whose disk was shared.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Four goroutines seal a fragment, and a joined write reuses its memory | Sequential write, MiB/s, in two series | 96, 99, 106; 53, 99, 101 | 99, 107, 122; 82, 93, 113 |
| The same, and write-back commits from 8 MiB on while the program writes | The same with `--write-back` | 159, 172, 195; 200, 205, 211 | 215, 221, 237; 223, 238, 239 |
| `/proc` is read without Go's poller, in 3 system calls | CPU µs per buffered write of 100 bytes | 72, 77, 78 | 63, 67, 71 |
| A write starts another reader only once it blocks | The same | 63, 67, 71 | 28, 29, 31 |
| A removal's recall releases the leases of the directory's other files | `rm -r` of 102 files, ms | 302, 326, 365 | 208, 210, 215 |
| The revocation of a suspended lease is no contention | Requests for attributes in `git clone`, just after an idle mount had leased an ancestor | 344, which took 166 ms | Not counted again. In `TestRevocationOfSuspendedLeaseIsNoContention`, the lease returns at once instead of after 3 s. |
| A new file's first write takes the mode from its creation | Create, write, close without leases at 30 ms and depth 5, ms, one run | 389 | 359 |

## Built and removed

| Change | Result |
| --- | --- |
| Spare files are replaced in batches, to share syncs (959f94c1) | Files/s 1,120-1,725 against 1,126-1,473, and `git clone` 924-1,009 ms against 928-934 |
| The leases of removed inodes are released every 100 ms (24aca9fe) | Fewer Raft entries, but saves/s 582-790 against 561-710, and no change in `rm -r` |
| A recalled directory is leased to its only writer (e2095dec) | 30 creations at 30 ms took 1.1 s either way. The writer's path walk has nearly always leased the directory before its first change. |
| Opens in the order of the names predict holds, for git's index (d9b48734) | A tenth of the requests in a test, but `git status` took 153-210 ms against 113-212. It opens only the files that are as new as its index, between others. |

My first traces showed a request for one ancestor in every path. I took that for a fault of the policy for writers, and built the third row for it. The cause was my script, which
changed the root while earlier mounts still had leases on it.

## Result

Three alternating runs on an idle VM with 32 vCPUs, with leases. The third release ran alone. This one ran beside an idle CephFS, and the host delayed its runs' CPUs for 14 to 59 s instead of 1 to 4 s.
[A later entry](mount-latency.md) has the causes of the factors below 1.

| Work | CephFS | Third release | Now | Factor over that release |
| --- | --- | --- | --- | --- |
| Mailbox operations/s, 16 jobs | 1,585; 1,720; 1,620 | 2,587; 3,203; 2,969 | 3,287; 3,314; 3,252 | 1.11 |
| Database transactions/s, 16 jobs | 1,973; 2,148; 1,952 | 997; 1,391; 1,211 | 1,376; 1,273; 1,272 | 1.05 |
| Document saves/s, 32 jobs | 321; 337; 323 | 592; 660; 602 | 599; 627; 545 | 1.00 |
| Synced 1,000-byte writes/s, 1 job | 332; 436; 320 | 387; 368; 335 | 377; 305; 352 | 0.96 |
| The same, 64 jobs | 5,078; 7,438; 6,534 | 10,750; 10,360; 9,407 | 10,670; 9,552; 11,060 | 1.03 |
| Uncached 4 KiB reads/s, 64 jobs | 21,480; 28,370; 25,190 | 32,580; 34,870; 33,950 | 32,460; 31,320; 31,410 | 0.93 |
| Sequential write, MiB/s | 250; 290; 295 | 64; 105; 97 | 126; 111; 110 | 1.14 |
| Sequential read, MiB/s | 393; 450; 344 | 661; 690; 640 | 632; 590; 566 | 0.89 |
| Synced appends/s to one log, 32 jobs | 1,008; 1,126; 934 | 709; 836; 752 | 1,073; 983; 915 | 1.31 |
| Truncates and extensions/s | 102; 111; 89 | 216; 210; 239 | 208; 186; 195 | 0.90 |
| Synced files/s, 16 jobs | 1,349; 1,375; 1,450 | 1,248; 1,257; 1,265 | 1,507; 1,439; 1,506 | 1.20 |
| `stat`, ms | 0.71; 0.67; 0.83 | 1.1; 1.2; 1.8 | 1.7; 1.6; 1.5 | 0.75 |
| `cp -r` in, ms | 290; 337; 306 | 739; 692; 814 | 648; 747; 720 | 1.03 |
| `cp -r` out, ms | 223; 279; 252 | 445; 583; 696 | 402; 362; 388 | 1.50 |
| `ls -lR`, first, ms | 625; 925; 875 | 167; 157; 162 | 173; 168; 159 | 0.97 |
| `grep -r`, ms | 745; 865; 844 | 199; 210; 231 | 141; 130; 132 | 1.59 |
| `git clone`, ms | 585; 660; 668 | 1,319; 1,554; 1,645 | 1,490; 1,441; 1,375 | 1.08 |
| `git status`, first, ms | 237; 284; 248 | 254; 320; 253 | 97; 254; 208 | 1.22 |
| `go build`, ms | 294; 286; 303 | 377; 347; 415 | 446; 379; 382 | 0.99 |
| `rm -r`, ms | 290; 303; 355 | 409; 395; 440 | 360; 314; 345 | 1.19 |
| SQLite commits, ms | 567; 592; 600 | 947; 811; 1,034 | 1,094; 1,040; 1,047 | 0.90 |

Of the targets, `grep -r` (2 times CephFS) is met. Documents (1.9 of 2), mailboxes (2.0 of 3), databases (0.65 of 3), `git status` (1.2 of 2), `rm -r` (0.88 of 2), shared appends (0.98 of 2),
`git clone` (0.46 of 1; 0.49 of 2 with `--write-back`) and sequential writes (0.38 of 1; 1.2 of 2) are missed. At 30 ms, small overwrites ran at 15.6 per second against 16.2 before these changes, in one run each.

## What limits the rest

| Target | Limit |
| --- | --- |
| Sequential writes | A call must be durable when it returns, and the next one starts after that. So each MiB waits for a sync of three copies and then for one of the Raft log, while CephFS returns at once. With `--write-back`, eight puts in flight reached 220 MiB/s on the busy machine: three copies in growing files on one disk. [Four puts per MiB](mount-requests.md#not-kept) gained under 10%. |
| `git clone`, databases, mailboxes, documents | A program waits for each of its changes, at 1 ms for one of names and 2 ms for a write. CephFS buffers both. [Chained commits](chained-commits.md) would save a hop, and were not kept. |
| One round trip for create, write and close with `--write-back` | It takes two. Without the first, `O_EXCL` is not atomic across mounts; without the second, `close` neither commits nor reports an error. |
| Appends to one log | The kernel sends one append per mount and file at a time, so four mounts give batches of at most four. The leader [waits](log-speed.md) for the clients of the last batch, but one late wakeup splits them again: on the busy machine a batch had 1.6 to 2.3 appends. |
| `rm -r` | One Raft round per file, in sequence |
| `git status` | Each `open` commits a hold, and each path component takes two FUSE requests. |
| Half the round trips without leases | Each component takes one. A request does not say whether it belongs to the same system call as the previous one, so [no earlier reply can answer it](path-lookups.md). |

## Recursive copies

For Go's source tree of 11,478 files, in one run, `put -r` took 6.2 s and 0.67 s when repeated, `get -r` 4.1 s and 0.92 s, and `fsck` 1.5 s. [The earlier figures](mount-requests.md#recursive-copies) for the rerun were 14 s.
