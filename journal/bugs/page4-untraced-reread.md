# page4: an untraced `pread` of a constant file gets `EINTR`

**Found by** a model testing the mount's fixes. [The fix of ring1](ring1-continuation-at-old-offset.md) introduced it.

**Symptom.** With `--allow-untraced`, a thread read a file of 2,048 bytes with a buffer of 4,096, and then with one of 2,048. The second read got `EINTR`, and its retry succeeded.
The documentation excluded such mounts from that error.

**Cause.** The second request has the thread, offset and size with which `io_uring` continues the first. Only a trace of the caller distinguishes them.

**Open.** If such a mount served the request, every short `io_uring` read on it would repeat the file's bytes. An error that changes nothing is better than wrong data,
so the refusal stays, and `docs/posix.md` now states it.

**Test.** `TestUntracedCallsMatchTracedOnes/RereadAfterShortCount` is expected to fail.
