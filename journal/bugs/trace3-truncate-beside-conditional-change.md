# trace3: a mount's `O_TRUNC` beside a conditional removal or rename was lost

**Found by** a model testing the core. `open(O_CREAT|O_TRUNC)`, `write`, `fsync` and `close` on a default mount raced with a WebDAV `DELETE` with `If-Match`.
In 42 of 100 races all calls succeeded and the name was gone, which no order explains. Beside a conditional rename, the truncate erased the moved file.

**Cause.** The fix of cli5 covered the SDK and the commands, but not the mount. Its truncate waited for the freeze, and then committed to the inode that had lost the name.

**Fix.** The mount records each thread's last lookup of a regular file. A truncate without a handle checks that name as in [cli5](cli5-write-lost-beside-conditional-change.md), and
gets `ESTALE` if it has changed, so the kernel resolves the path again. `CREATE` loops instead. The script then lost none of 100.

A path through `/proc/PID/fd` has no lookup, so its record can be from an earlier call. Each record is used once, and the kernel's retry succeeds.

**What remains.**
- The kernel retries once. A call that loses two such races fails with `ESTALE`, and changes nothing. Beside a client that replaces the file without a pause, that was 22 to 31 opens in 2 s.
- With `--write-back`, the `O_TRUNC` is buffered like a write, so other clients' conditions do not see it until its commit. Writes to a file that is already open follow the inode, as POSIX requires.
- With `--allow-untraced`, callers outside the mount's PID namespace shared one record: see [recheck3](recheck3-anonymous-truncate-skips-name-check.md).

**Test.** `TestTruncateByPathBesideConditionalChange`, which failed before.
