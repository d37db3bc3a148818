# chaos1: `msync` fails although the store is committed (open)

**Found by** the first run of `blindfs chaos lasting`, once. A store of a byte that no other client changed got `EIO` from `msync`. A `pread` on the same mount had got
`EIO` 9 ms earlier, and from then on every mount read the stored byte.

**Cause** (inferred). No mutation was in progress, so a retry of one writeback cannot have had two results. There were two. The `pread` caused the first between the
write fault and the store. It was refused, probably for zeros that the kernel had written past an outdated size. `msync` committed the second, and Linux reported the first's error.

**No fix** was tried. It needs the mount to tell the kernel's zeros from stores.

**Test.** The check reports `store committed despite EIO` if only such stores, each beside a failed `pread` of its mount, make a history non-linearizable. The acceptance
runs mark that violation.
