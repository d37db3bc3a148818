# page6: `copy_file_range` discarded a store into a mapping (partly fixed)

**Found by** a model that looked for the mistake of [page5](page5-raised-size-zeroes-mapped-page.md) in the other replies.

**Symptom.** One thread copied 4 bytes into a file. Another meanwhile stored into another byte of that page through a shared mapping. `msync` succeeded, and the store was in no file. It took one client and no fault.

**Cause.** The kernel writes the destination's pages back before its request. After a successful reply it removes each page that the copy touches, dirty or not.

**Fix.** If the destination has mapped pages that can become writable, the mount replies `EXDEV`. The kernel then copies by splice, whose writes commit a page before they drop it.
If a splice would refuse the source, or the first fault comes during the copy, the mount commits the stores before its reply instead.

**Remains (open).** In those two cases, a store is still lost if its page is faulted in again before the thread applies the reply. The cases `SourceWithAppender` and `FirstFaultAfterReply` are expected to fail.

| Considered (reasoned) | Why not |
| --- | --- |
| Only evict the pages before the reply | A busy thread faults them in again before the reply is applied. |
| `EXDEV` for every destination with `O_RDWR` | Go's `os.Create` has that flag, and the splice commits small parts. |

**Cost.** A copy into a file with writable pages is not one commit: 16 MiB took 1.7-1.8 s instead of 0.2 s.

**Test.** `TestStoreBesideCopyIntoItsPage`. `CachedPage` and `FirstFaultDuringCopy` lost the store without the fix. On real processes, a counter beside a loop of copies lost a store within its first 10 increments before, and none of 6,543 after.

## page7 to page10: regressions of the fixes

A model testing it found them. It had replied `EXDEV` for every mapping and source, and also after the commit if the first fault came during the copy.

- page7: a copy of a file that had just grown got `EINVAL` from the splice, even into a read-only mapping's file.
- page8: that error could follow the commit of the bytes.
- page9: a first fault after the reply waited until that was applied, which kept its store. But if the copy's thread waited for that page, the fault was refused: 6 of 499 loads got `SIGBUS`. That wait is removed.
- page10: the fix of page7 also required a mapping that was writable at a fault. So a page that was first read through a read-only or private one lost 12 to 20% of its stores. That condition is removed. `PageCachedWhileReadOnly` failed with it.

The mount now replies `EXDEV` only before it changes anything, and only if a splice accepts the source. `SourceWithAppender` requires that the copy succeeds.

## page11 (open): the splice mixes generations

A model testing these fixes found it. The kernel splices in steps, so 12 of 27 copies of 1 MiB had several generations of a source that another mount kept rewriting, against 0 of 49 before.
The fix stays, because the old code lost nearly every concurrent store, with one client. `TestCopyIntoMappedFileHasOneGeneration` is expected to fail.

**Attempt (dropped).** After `EXDEV`, the mount remembered the thread's request. For each `WRITE` of that call, it read the source again, replaced the kernel's data with that,
and ended the call with a short count once the source's generation had changed (47 lines). The test then passed 10 of 10 runs, and the scripts of page7 to page10 passed once each.

| On real processes, copies of 1 MiB into a mapped file | Without it | With it |
| --- | --- | --- |
| Calls with several generations, in three runs of page11's script | 25 of 50 | 0 of 51 |
| Loops until 1 MiB is copied, with several generations | 8 of 24 | 9 of 20 |
| Short counts while another client writes only outside the range | 0 of 27 | 11 of 23 |
| Short counts within one file, with no other client | 0 of 48 | 33 of 33 |
| Copies of an idle source in 4 s | 46 | 33 |

The last four rows are of one run each. So a program that loops still gets the mix, and one that does not loop gets an incomplete copy where it had a correct one.
The attempt also needs a traced caller, and changes the path of every `WRITE`.
Not built: taking all of a call's data from one buffer or pin would avoid the short counts. But no request marks the end of a splice, so that would be held until the handle's release.
