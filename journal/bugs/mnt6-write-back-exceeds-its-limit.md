# mnt6: the write-back buffer of 128 MiB takes 800 MiB

**Found by** a model testing the mount.

**Symptom.** With the storage servers stopped, four writes of 200 MiB all returned.

**Cause.** The buffer counted a change as at most one batch of 32 MiB. That held until traced calls were joined, up to 256 MiB.

**Fix.** A change that exceeds a batch is committed before its call returns, after the buffered ones, and is not copied.

**Cost.** Such a write waits for its commit, and returns its error itself.

**Test.** `TestChangeAboveBatchLimitIsNotBuffered`.
