# ring4: the guards for `io_uring` refused correct calls on a correct kernel

**Found by** `TestShortRingCalls/ReadsPastEnd`, which failed in 34 of 34 runs on another build of Linux 7.3.0. That build advances the offset of a call, so it has neither [ring1](ring1-continuation-at-old-offset.md) nor [ring2](ring2-current-offset.md). It has ring3.

**Symptom.** After a large read past the end of a file, the next such read got `EINTR`. late1 and page4 showed too, although their guards protected nothing there.

**Wrong guess.** The first failure came at a load average of 157, so a timeout was suspected.

**Cause.** The guard assumed that each short call is continued by a request, at its first offset or at its end. This kernel answers the continuation at the end of the file itself, so the record stayed and matched the next call.
The guard of ring2 went by the kernel's version, which is the same for both builds.

**Fix.** At its start, the mount reads and writes one byte at offset -1 through `io_uring`, on a file of the probes' directory that needs no server. If the descriptor's offset is then 2, it refuses no request for repeating an offset.
Otherwise both guards are on, whatever the version. If the mount may not use `io_uring`, nothing changes from before.

**Not tested.** The build that keeps the offset was no longer available, so the measurement has not run on it. It observes the symptom that ring2 records for that build.

**Tests.** `ReadsPastEnd` and `TestRingOffsets/*/FirstCallAfterRead` failed before. The tests now accept `EOPNOTSUPP` only if their own call shows that the kernel keeps the offset.

## retry2: `SIGKILL` during the measurement

A model testing this fix killed starting mounts, and 3 of 7 stayed blocked in the measurement until `umount -f`. The watchdog already held the connection open, but did not yet handle its parent's death.
The measurement now precedes the watchdog, and has a timeout. `TestMountThatIsKilledWhileStartingExits` failed before, and the reproduction script shows 0 of 300.
A seccomp filter that kills the process at `io_uring_setup` still ends the mount, so the changelog has an upgrade step.
