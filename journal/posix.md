# Holes, and wrong results that the kernel or FUSE causes

## Every failed read was an end of file

The first test of a damaged block through a mount expected `EIO` and got `EOF`. The mount's log showed the right error. go-fuse replaces
the status of a reply that carries a read result, and the handler returned an empty result with its error. So `cp` of a damaged file
would have made a short copy and exited with 0. pjdfstest, fio and the mount's own tests had all passed, since none makes a read fail. The
handler now returns a result only on success.

## Requests that come from a stale size

The kernel keeps one size per inode, and FUSE has no way to refresh it inside a call. Probes with two mounts found two cases that
destroy data:

| Call on A, after B has appended | Result |
| --- | --- |
| `pwritev2` with `RWF_APPEND` | An ordinary write at the stale size, over B's data |
| An `io_submit` write that fails and would have extended the file | The kernel truncates to the stale size: 4,102 bytes became 0 |

The second was found by reading `fuse_direct_IO`. In both cases the request is the same as that of `pwrite` or `ftruncate`.

| Option | Verdict |
| --- | --- |
| State them as limits | They lose data under the default options. |
| Push each new size to the kernel (reasoned) | It narrows the window but leaves it open, unless every append waits for all other mounts. |
| Treat a write at the stale size as an append (reasoned) | It breaks `pwrite`, and a log that is written without `O_APPEND` and rotated with `copytruncate`. |
| **Read the caller's system call from `/proc`** | Exact, but it needs the right to trace the caller. |

Median time of a 100-byte write, alternating, three runs, at a load average of 100:

| Mount | Without the check | With it |
| --- | --- | --- |
| Default | 2,840, 2,976, 2,345 us | 2,690, 2,626, 2,618 us |
| `--write-back` | 21, 20, 32 us | 33, 123, 112 us |

It is lost in the noise of a commit, and up to six times the cost of a buffered write. So `--write-back` skips it for writes. Truncates are
checked only on a handle that has had a failed write. The `io_uring` form of the second case was not run.

`sendfile`, `copy_file_range` and asynchronous reads end at the stale size before any request is sent, and the kernel computes the offset
after an append by itself. They stay limits. So does the split of a large append: holding back its first parts would mean acknowledging them
before they are durable.

## Punching holes

| Option | Verdict |
| --- | --- |
| Write zeros (reasoned) | It frees nothing and uploads the whole range. |
| A mask, like a large truncate (reasoned) | Constant time, but every lookup and sweep would have to handle masks with two ends. |
| **A block range in the commit, removed at once** | It reuses the code of small cuts. Its time grows with the range, so it has the limit of a write, 2 GiB. |

A longer range takes several commits and skips holes between them.

The first and last block are rewritten even when the range covers them whole, so that the request depends only on block indices. That
rule, and the edge block that stays behind when a file grows, make 6 of the 22 tests of xfstests' `seek_sanity_test` fail: each wants a
hole exactly where a local file system has one. Freeing those blocks would tell servers that an offset, or a former length, was a multiple
of 4,096. The tests stay failed.

## Finding holes

Pages are ordered by placement group first, so no single scan finds a file's next page. A seek looks up 4 MiB of the map, which decides most
calls in one round trip. Beyond that it pins the generation. Data is crossed with lookups that double in size. A hole is crossed with
`SkipHole`, which scans each placement group once at most, whatever the length of the hole.

`cp` and `tar` look for holes only if `st_blocks` is below the size, so each file counts its stored blocks. `get` uses the same count to
decide whether to seek. Seeking after a chunk of zeros was the first idea, and would have shown servers which chunks hold only zeros.

`tar -d` reads holes 512 bytes at a time, and each read is a round trip. The comparison of a 1 GiB sparse file was stopped after some
minutes, and repeated with 2 MiB.
