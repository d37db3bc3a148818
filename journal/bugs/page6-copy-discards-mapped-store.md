# page6: `copy_file_range` discarded a store into a mapping

**Found by** a model that looked for the mistake of [page5](page5-raised-size-zeroes-mapped-page.md) in the other replies.

**Symptom.** One thread copied 4 bytes into a file. Another meanwhile stored into another byte of that page through a shared mapping. `msync` succeeded, and the store was in no file. It took one client and no fault.

**Cause.** The kernel writes the destination's pages back before its request. After a successful reply it removes each page that the copy touches, dirty or not.

**Fix.** If the destination can have writable pages, the mount replies `EXDEV`. The kernel then copies by splice, whose writes commit a page before they drop it. The mount checks again before a
successful reply, so a first fault during the copy makes the kernel repeat it. A later fault on those pages waits until the reply is applied (`waitForZeroing`).

| Considered (reasoned) | Why not |
| --- | --- |
| Evict the pages before the reply | A busy thread faults them in again before the reply is applied. |
| `EXDEV` for every destination with `O_RDWR` | Go's `os.Create` has that flag, and the splice commits small parts. |

**Cost.** A copy into a file with writable pages is not one commit, and has the limits of `sendfile`. After a copy, another thread's first fault on its pages takes a probe, unless the copy's thread is in another call.
A first fault between the reply and the removal is refused, which can give `SIGBUS`.

**Test.** `TestStoreBesideCopyIntoItsPage`. All three cases lost the store without the fix. On real processes, a counter beside a loop of copies lost a store within its first 10 increments before, and none of 6,543 after.
