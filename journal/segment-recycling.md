# Recycling segments that take several rounds to fill

## Problem

A new log file is filled with zeros ahead of small records, so each byte is written twice; a recycled file needs no zeros.
The store counted as idle, and deleted its spares, if 10 s of puts did not fill a segment. With segments of 256 MiB that is anything
below 27 MB/s, and the target load is 10 MB/s per server. Spares cannot simply be kept: they hold cut blocks, which must be erased in a minute.

## Steps

`TestModerateLoadRecyclesSegmentsAndErasesTruncatedBlocks` scales that load down to segments of 104 KiB, on a real file system with a simulated
clock. The figures are the fraction of puts that overwrote a recycled file. Each row includes those above it. Device bytes were not measured.

| Change | Blocks cut after 60 s | After 3 s |
|-|-|-|
| None | 0.00 | 0.00 |
| Idle below an eighth of a segment per round; two spares, and a recycled active segment, are kept until 25 s after their removal | 0.82 | 0.00 |
| Files of an eighth of a segment are recycled, not only those of half | 0.82 | 0.90 |

The threshold for idleness was only one of four causes. Spares were also deleted after one round, and a recycled segment was sealed after
one round. Finally, a cut in the active segment seals it, which truncates its file to 40% of a segment, and such a file was never recycled.

The first version of the test reported 1.00, on an in-memory file system that cannot truncate. It also cut only old blocks, and so missed the last cause.

## The deadline

A file keeps its removal time when it becomes the active segment. A cut precedes the removal by at most 20 s, the file expires 25 s
later, and the next round starts within 10 s. Expired spares are deleted before a round's compaction, which could otherwise recycle one
and keep its bytes for another round.
