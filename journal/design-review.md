# A design review of the servers and the mount

The test was whether a newcomer can follow one write from the FUSE request to the acknowledgement without going back and
forth. [The client](client-review.md) had its own review.

| Finding | Change |
| --- | --- |
| The architecture's table put the storage servers before the commit request. A small write takes the relay, which has the opposite order. The table named neither `fdatasync` nor the Raft log. | It follows the relay, in nine steps. |
| A commit went from `meta/commit.go` to `relay.go`, back, to `quota.go`, back, and to `shard.go`. | `commit.go` holds the path in the order of execution, and `machine.go` applies it. |
| The mount's `Write` was among the opens, and the function that applies it among the corrections of stale sizes. | `write_linux.go` holds both. |
| `meta/tasks.go` had the task runner, session cleanup, file deletion and feed trimming. Four other files of the stores also had several jobs. | One subject per file. |
| Five loops repeated a ticker and a `select`, because `periodic.Ticks` waits before the first tick. | `periodic.ImmediateTicks` and `periodic.Sleep`. |
| Packages `disk` and `diskspace` each wrapped a file system to wait for a resource. | One package. |
| In the segment log, "reserve" named two mechanisms. | One is now preallocation. |

`deadcode -test` found nothing. Without `-test` it found the SDK's entry points, the test packages and four functions that
tests observe with. A search for repeated runs of six lines, generated code and tests aside, found 84 pairs; the 25 longest
were imports, command and method tables, and short sequences of calls.

## Stopping while the manifest lacks space

`Close` ended the index's wait for space, the write failed, and Pebble called `Fatalf`. A test reproduced the panic:
`MANIFEST flush failed: no space left on device`. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Let `Fatalf` return during shutdown. | Pebble has already changed its in-memory state, and repeats the flush. If the failure was in the switch to a new manifest, later edits could go to a file that the marker does not name. |
| Block forever in `Fatalf`. | It holds Pebble's mutex and the directory's lock until the process ends. |
| Wait in `Close` until there is space. | A full disk would make the server unstoppable. |
| Repeat the write without end, and let `Close` return. | Chosen. `Close` fails with `ENOSPC` after ten attempts, about a second. The shutdown finishes if space appears, and ending the process equals a crash. |

By its source, a metadata server that is stopped in that state still panics. It loses nothing.
