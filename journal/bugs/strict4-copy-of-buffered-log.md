# strict4, known40-copy: copies of a log that grows

## strict4: `cp` of a log with buffered appends did not end

**Found by** the run of the mount's tests without leases, in one of three runs.

**Symptom.** In `TestCopyOfGrowingLogEnds/SameMountBuffersAppends`, `cp` still ran after 2 minutes.

**Cause.** `cp` reads until it gets 0 bytes. A read takes a round trip and a buffered append does not, so it ended only by chance: beside four appenders, 4 of 500 reads at the end were empty.

**Fix.** After 8 consecutive reads of a file's last bytes, a write-back mount pauses the file's writes for up to 3 more reads, or until the reader has been away for 20 ms. The end of file is then true.

**Test.** `SlowReaderOfBufferedAppends`. `SameMountBuffersAppends` no longer excuses the timeout.

## known40-copy: `EINVAL` after the first bytes (partly fixed)

**Found by** a model that ran the documented limits as scripts.

**Cause.** [The refusal of a first call](../growing-copies.md) needed that call to reach the end of the file, which it does not above 16 MiB.

**Fix.** A first call that asks for more than the file holds is refused while the mount has the file open with `O_APPEND`. The script had 8 late failures in 8 copies, and now has none.
The copy of an idle log that is open is now refused too.

**Test.** `TestCachedPagesAndSizeAreCoherent/CopyOfLargeGrowingLog`.

**Remains.** Appenders that open the file during the copy, or lack `O_APPEND`, still cause the late refusal. Without it that copy would not end.
Pausing this mount's appends, as [a lease did in an attempt](known5-false-end-of-file.md) for other clients', cannot replace it (by reading Linux 6.12.124). A call's count is cut to the kernel's size before
`__fuse_copy_file_range` waits for the source's lock, and a larger reply gives `EIO`. A paused append holds that lock, and the appends that are queued ahead of the copy raise the size again.
