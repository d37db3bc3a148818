# chaos2: `sendfile` of one file hangs on every mount (open)

**Found by** `blindfs chaos lasting`, once in 48,000 calls of `sendfile`. Nine clients of three mounts had a file open with `O_RDWR`, while a fourth mount extended it past one page
and truncated it. None returned from `open` and `sendfile` in 190 s, although all faults ended after 12 s. The fourth mount's later writes to that file succeeded.

**Cause.** Unknown, because the run killed the mounts without their stacks. That all three stopped fits an [owner](bug-known33-shared-memory.md) that never gives the file up. Reading
the owner's waits and the release of its lock showed no cycle. A load of only these calls ran for 230 s without a hang.

**Test.** `TestNoCallFailsOrStallsUnderLastingFaults` marks it. When a load hangs, `chaos` now names the calls, and the front ends write their stacks to their logs.
