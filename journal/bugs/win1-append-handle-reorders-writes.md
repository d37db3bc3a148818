# win1: pipelined writes on an append-only SMB handle landed in their order of arrival

**Found by** a model testing SMB.

**Cause.** A handle without `FILE_WRITE_DATA` appended whatever the offset, and requests run concurrently. A repeated write landed twice.

**Fix.** Only the offset 2⁶⁴ - 1 appends, as in Samba. MS-SMB2 would refuse such a handle's write inside the file, but that fails the earlier part of an append that the later one has overtaken.

**Cost.** Two laptops that each compute the end of a shared log can now overwrite each other, as on Samba, unless they lock it or send that offset.

**Test.** `TestAppendOnlyHandleWritesAtOffsets`.
