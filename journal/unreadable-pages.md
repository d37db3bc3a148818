# Unreadable pages

One bad sector stopped a storage server in three ways ([seg1](bugs/seg1-bad-sector-stops-server.md), [seg2](bugs/seg2-unreadable-index-not-rebuilt.md), [seg4](bugs/seg4-bad-sector-prevents-start.md)).
`EIO` does not say whether a sector or the drive has failed, or for how long. So the rule is that no decision which destroys bytes may rest on it.

| Where | Rejected | Chosen |
| --- | --- | --- |
| Erasure | Zero the whole page: it destroys the neighbouring block, which may be readable again tomorrow. | Keep that part queued, and compact the segment. Unlinking it gives the sector back to the file system, whose next write remaps it. |
| The torn tail | Read zeros: a drive that fails for a moment would have its segment truncated to nothing. | Keep the whole file, unless a later header proves that the page was synced. |
| Replay | Skip the records, as after a bad checksum: compaction would remove what may be the last copies. | Record the gap in the index, keep its segment, and store its blocks again once they are readable. |
| The end of a gap | When the server has reconciled all groups. It ties the store to the server, and misses groups that have moved. | After `max_garbage_age` without a successful read. |
| The index | Rebuild after any `EIO`: a short fault of the drive would cost a read of the whole log. | Read the index's files at the next open, and rebuild only if the fault has stayed. |

A scan fails above 1,024 unreadable pages, or above 32 if it has read nothing. The first limit allows for the kernel failing a whole large folio. Neither was measured, and
neither matters for safety, since a gap destroys nothing.

`TestTransientBadSectorsLoseNoBlock` passed 300 seeds. It first found that an exhaustive compaction never ended beside a segment with damaged blocks, whose garbage it counted as freed.

Still open: the page in which the active segment ends. If it goes bad after leaving the page cache, the next append fails the store, like any failed write. The next start goes on.
