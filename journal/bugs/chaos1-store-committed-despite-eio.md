# chaos1: `msync` fails although the store is committed (open)

**Found by** the first run of `blindfs chaos lasting`, once. A store of a byte that no other client changed got `EIO` from `msync`. A `pread` on the same mount had got
`EIO` 9 ms earlier, and from then on every mount read the stored byte.

**Cause** (inferred). No mutation was in progress, so a retry of one writeback cannot have had two results. There were two. The `pread` caused the first between the
write fault and the store. It was refused, probably for zeros that the kernel had written past an outdated size. `msync` committed the second, and Linux reported the first's error.

**Reproduction.** One mount stored a nonzero byte into a header and called `msync`, beside its own `pread`, `fstat` and `ftruncate` and another mount's appends and truncates. At a load average of 250,
6 of 2,946 calls failed, and 3 of those stores were committed. The four refusals that were logged all had the kernel's zeros from the length of a local `ftruncate`, whose reply was applied after the page
had been read again. Two had no store at all. The first report had no truncate in progress, so it is another trigger.

| Attempt | Result |
| --- | --- |
| Ignore zeros past a size whose reply may be unapplied, instead of refusing them | 0 of 2,033 calls failed, but it loses data. One thread truncated, another mount appended, and a second thread called `access`, loaded the record and cleared it. `msync` succeeded, and the file kept the record. Without the change it gets `EIO`. |
| Raise the kernel's size at the page fault, so that no page has bytes past it | 49 of 2,256 calls failed, and 19 of those stores were committed ([page1](page1-setattr-lowers-size.md#still-open)). |

Neither was committed. A writeback with the kernel's zeros and one with a program's are the same request, so the mount must accept both, which erases records, ignore both, which loses stores, or refuse both.
After a refusal, Linux fails the next `msync` itself, and the mount cannot withdraw that error.

**Test.** The check reports `store committed despite EIO` if only such stores, each beside a failed `pread` of its mount, make a history non-linearizable. The acceptance
runs mark that violation.
