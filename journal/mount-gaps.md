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
| The revocation of a suspended lease is no contention | Requests for attributes in `git clone`, just after an idle mount had leased an ancestor | 344, which took 166 ms | 4 |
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

## What limits the rest

| Target | Limit |
| --- | --- |
| Sequential writes | A call must be durable when it returns, and the next one starts after that. So each MiB waits for a sync of three copies and then for one of the Raft log, while CephFS returns at once. With `--write-back`, eight puts in flight reached 220 MiB/s: three copies in growing files on one disk. [Four puts per MiB](mount-requests.md#not-kept) gained under 10%. |
| `git clone`, databases, mailboxes, documents | A program waits for each of its changes, at 1 ms for one of names and 2 ms for a write. CephFS buffers both. |
| One round trip for create, write and close with `--write-back` | It takes two. Without the first, `O_EXCL` is not atomic across mounts; without the second, `close` neither commits nor reports an error. |
| Appends to one log | The kernel sends one append per mount and file at a time, so four mounts give batches of at most four. The leader [waits](log-speed.md) for the clients of the last batch, but one late wakeup splits them again: on the busy machine a batch had 1.6 to 2.3 appends. |
| `git status` | Each `open` commits a hold, and each path component takes two FUSE requests. |
| Half the round trips without leases | Each component takes one. A request does not say whether it belongs to the same system call as the previous one, so [no earlier reply can answer it](path-lookups.md). |

## Recursive copies

For Go's source tree of 11,478 files, in one run, `put -r` took 6.2 s and 0.67 s when repeated, `get -r` 4.1 s and 0.92 s, and `fsck` 1.5 s. [The earlier figures](mount-requests.md#recursive-copies) for the rerun were 14 s.
