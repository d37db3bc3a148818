# audit2: a command that could not print its result exited as if it had no effect

**Found by** a model testing the fix of doc6. With standard output on a full disk, `append --print-offset` appended and exited with 8, like a refused append. A script's retry would repeat the record.
`snapshot create`, `quota --limit` and `member invite` did the same.

**Cause.** The exit code followed from the error of the write, whatever had preceded it.

**Fix.** After a cluster mutation has applied, `reportPartialEffects` turns a failed write to standard output into exit code 6. `append` does so itself, and names the offset.

**Test.** `content.txtar`, whose cases for `append` and `snapshot create` each failed before.
