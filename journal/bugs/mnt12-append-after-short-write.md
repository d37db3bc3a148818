# mnt12: an append after a short write lands behind zeros

**Found by** a model testing the mount, in 1 of 67,000 random calls.

**Symptom.** Another mount's truncate ended an untraced write of 4 MiB with a short count. `RWF_APPEND` then landed behind 1 MB of zeros, and `O_APPEND` gave `EOPNOTSUPP`.

**Cause.** The kernel raises its size to the end of the acknowledged parts when the call returns. The mount had by then removed that value from the possible sizes.

**Fix.** Every failed request that may continue a call adds its offset to the possible sizes, whatever the error.

**Wrong guess.** The first idea was to record the offset as written, as the code for appends did. But the request can also start a new call, and then the kernel
raises nothing, so that would remove the true size from the set. Appends now use the new rule too.

**Cost.** One probe for such a refusal, which usually shows that the previous call has returned. If it does not, the mount displaces the kernel's size, and an `RWF_APPEND` gets a second `EINTR`.

**Tests.** `TestAppendsAreExactAfterShortWrite`, `testLargeAppendsAfterTruncate`.
