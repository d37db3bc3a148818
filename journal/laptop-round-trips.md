# The round trips that read leases left

## Problem

[Read leases](read-leases.md) make a repeated read free, but programs mostly touch files that are new to the mount. I ran `mountbench` at 100 ms
and logged each FUSE request that took over 60 ms. That counts round trips even on a loaded machine. The caller is not root, and the tree has 32 files.

| Time in round trips, one run each | Leases alone | With the first four changes below |
| --- | --- | --- |
| Create, write, close | 4.2 | 2.2 |
| vim's save; its whole session | 18.9; 34.4 | 15.1; 25.4 |
| `cp -r` in | 137 | 76 |
| `ls -lR`, first | 17.3 | 11.9 |
| `cp -r` out | 34.7 | 6.3 |
| `git clone` | 373 | 271 |
| `git status`, first; again | 12.3; 3.8 | 6.9; 2.8 |

The first column ran with `--debug`, which adds local time: without it, vim took 17.0 and 31.3.

## Changes

| Cause in the trace | Change | Gain by itself |
| --- | --- | --- |
| The kernel sends GETATTR right after CREATE, before the lease has arrived. | The creation grants the inode's lease. At least four spare files wait, so their contents have a lease already. | 1-2 per creation |
| Each creation begins with the LOOKUP of a name that no lookup has seen. | After two such misses, and one more per 32 entries, the directory is listed. | 1 per creation |
| A first read takes a round trip per file, and a first listing one per directory. | `internal/frontend/prefetch` follows walks. | 221 calls on 20 directories took 34-41, in virtual time |
| A program's read repeated a prefetch that was just about to end. | It waits for the prefetch. | 34-41 to 23-24 |
| `RemoveAll` took one directory at a time. | 128 entries at once. | 221 directories: 643 to under 20 |
| `MkdirAll` resolved the path again for each level. | The resolver creates what is missing. | 8 new levels below 2: 25 to 11 |
| `du` resolved and listed one directory at a time. | It lists 64 at once, by ID. | 111 directories: under 10 |

The lease of a creation is an acquisition that applies in the same command, so recalls need no new rule. The client adds its entry before it sends
the request, because a recall can overtake the reply.

The listing after misses runs beside the lookup, which waits for it. In the background, the creation that follows would void it each time. A listing at the
first miss would make each path walk lease the siblings of every component, and their writers would pay for the recalls.

## Not done

| Idea | Why not |
| --- | --- |
| Skip vim's `fchown` and `chmod` that change nothing | They must set the change time. The other 12 steps of its save are changes too, so 10 round trips need `--write-back`. |
| Return from an unlock before its reply | Another mount could be refused a lock that its holder has released. SQLite's 9 lock calls per transaction need locks that a shard delegates and recalls. |
| Set a modification time from the leased generation, in 1 round trip instead of 2 | The shard does not check that generation, so a mutation would depend on a lease (I5). |

## An idle mount's memory

After parallel I/O and a `grep -r` of 20,000 files, an idle mount kept 194 MiB. Half of the heap's used spans was free space between survivors.

| Step, one run each | Resident MiB |
| --- | --- |
| Start. The profile had 40 MB of request buffers, though only 16 readers wait, and 16 MB of nodes. | 194 |
| Buffers outside the heap, with `MADV_DONTNEED`; `FUSE_NOTIFY_PRUNE` for the nodes | 127 |
| Keep 4 MiB of leases instead of 12, and collect 2 s after the trim, once the releases are sent | 112 |
| The same with `GOMAXPROCS=8` | 93 |

I expected `GOGC=100` to remove the fragmentation. It lowered the peak from 488 to 292 MiB, but the idle size only to 105, so it stays at 400.

## A change of address

A mount in its own network namespace, behind a veth pair, got a new address six times while it held a lock. One change came during a `SIGSTOP` of 40 s.
No call failed, no read was stale, and the lock stayed. Each change paused calls for 3.0-6.4 s: a connection ends after 3 s of silence, and a call can
meet two dead ones in turn. Watching the local addresses could shorten that.
