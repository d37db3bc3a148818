# known30: one hung drive made its storage server count as down

**Symptom.** A put that waited 5 s on one of several drives marked the whole server as down. All of its groups lost a copy, and were copied elsewhere after the eviction delay.

**Cause.** The stall detector counted the puts of the server, and `drive.Set` detached only a store that returned an error.

| Option | Assessment |
| --- | --- |
| Fail the store of the late put | Reads, changes and checkpoints that are already in a system call would keep the read budget, `feedLock` and `moveLock`. The server would count as up, and neither repair nor erase. |
| Run each call of `drive.Set` on a goroutine that can be left behind | Misses the files beside the store: cursors, markers, revocations, the quarantine. |
| **Run each file operation on such a goroutine** (`disk.Guard`) | Built. A hung drive becomes one that returns errors, which was already handled everywhere. |

An operation costs a goroutine and a copy, so a lone drive has no guard, and reads from the page cache bypass it.

- A drive is abandoned only if another one has since completed a sync. Otherwise a pause of shared hardware would start the repair of all drives but one.
- It is opened again only after its last operation has returned. Its files and its lock are closed only then too, so no old write can follow a new one, not even one of another process.
- The age of an operation is counted in checks, not in time, so a paused process abandons nothing.

On real processes, one of a server's two drives was frozen with `fsfreeze` for 29 s under `mixed` at 200 mutations/s. The server stayed up, the cluster was healthy again within 9 s, and the drive
was back in use 3 s after the thaw. No call failed or took over 100 ms, and `fsck` was clean.

| ID | Kind | Tests |
| --- | --- | --- |
| known30 | 1, fixed | `TestHungDriveLeavesItsServerUp`, `TestHungDriveIsRepairedOnOthersAndUsedAgain`, `TestPauseOfAllDrivesFailsNone`, `TestServerStartsAndStopsBesideHungDrive`, `TestAbandonedWriteKeepsItsBytesAndTheLock` |
