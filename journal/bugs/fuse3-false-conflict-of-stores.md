# fuse3: stores into a mapping are discarded for a false conflict

**Found by** a model testing the mount.

**Symptom.** One mount stored a counter through a mapping and called `ftruncate` further on in the same page, while another appended. About 1 in 10 truncates discarded stores, and `msync` gave `EIO`.

**Cause.** The page had been read with appended bytes past the kernel's size. A writeback zeroed those, waited for an extending truncate, and was sent with the new size.
[Such zeros](../mapped-writeback.md#the-kernel-changes-cached-pages-too) are ignored only past the largest size that a program can have seen. That value never fell, and it included the truncate in progress.
In a log of the refusals, all but one had zeros from exactly the kernel's size at the read.

**Fix.**

- A truncate's length no longer counts. The kernel writes back and drops every older page before that call returns.
- The value falls to the kernel's size whenever a probe reads that, unless a write is pending or a reply has shown a size meanwhile.

| Rejected, reasoned only | Why |
| --- | --- |
| Commit the other stores and still fail | `msync` would report a loss that has not happened. |
| Reply with zeros past the kernel's size | The mapping would show bytes that the file has never had. |

**Cost.** None.

**Tests.** `testStoresBesideTruncates`. `testStoreOfZerosAfterExtension` checks that real zeros are still stored.
