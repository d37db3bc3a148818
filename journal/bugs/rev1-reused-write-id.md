# rev1: a writer could destroy a held snapshot's blocks

**Found by** a model reviewing the design. A program committed block 0's current write ID again and truncated the file. Reading the held snapshot then exited with 7.

**Cause.** The maps assume that a block version is referenced once, and nothing checked it. The end of the second reference was reported to the storage servers, although the snapshot had the first.

**Fix.** From feature level 2 the leader marks each commit, and a marked commit is refused if it names a version that is mapped, under a tombstone or retained.

**First attempt.** Scanning a page's retained extents made a one-block commit take 1.5 ms with 100 pinned versions of a fully fragmented page, and 14 ms with 1,000, against
0.01 ms. With an index of retained extents by write ID, the same commits took 0.04 and 0.09 ms (one run each, in memory, on a busy machine).

**Cost.** A third key for each retained extent. Extents that were retained before the upgrade have none, and are scanned until their snapshots are deleted. Below level 2 nothing is refused.

**Tests.** `TestReusedWriteIDRetiresNoReadableBlock` searches for a readable block that the feed has deleted. `TestRetainedWriteIDIsRefusedWithAndWithoutIndex`, `TestSecondCommitOfWriteIDDeletesNothing`.
