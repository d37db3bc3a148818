# audit2: a command that could not print its result exited as if it had no effect

**Found by** a model testing the fix of doc6. With standard output on a full disk, `append --print-offset` appended and exited with 8, like a refused append. A script's retry would repeat the record.
`snapshot create`, `quota --limit` and `member invite` did the same.

**Cause.** The exit code followed from the error of the write, whatever had preceded it.

**Fix.** After a cluster mutation has applied, `reportPartialEffects` turns a failed write to standard output into exit code 6. `append` does so itself, and names the offset.
`du` ignored such a failure and exited with 0; it now reports it.

**Test.** `content.txtar`, whose cases for `append` and `du` failed before, as did that for `snapshot create`, now in `snapshot.txtar`.
