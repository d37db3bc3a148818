# Bounding the growth of block maps

Each small write adds up to two extents to a map and a fragment to three storage indexes, and a log gets one extent per
block. A keyless server cannot merge them, because a write ID is sealed into each block.

The growth has a hard bound without any work: a page holds at most one extent per block. So defragmentation is an economy,
not a safety measure, and the question was only when to run it. All three options were reasoned about; the last was built.

1. **In the write path**, once a page passes some extent count. It turns a 4 KiB write into a 1 MiB one at unpredictable
   moments, and under a Zipf workload rewrites exactly the windows that fragment again at once.
2. **After a sequential read**, which has the plaintext anyway. It makes reads write, which readers may not, and uploads
   from a laptop that only asked to download.
3. **A command**, run on a schedule by any writer near the cluster: `blindfs defrag`.

It reuses the commit of key rotation, which stores the same plaintext under a new write ID with every old block in the read
set, and keeps the modification time. A window with more than 8 extents is rewritten; a conflict skips it. The edge block is
left out, so appends never conflict with it. After a run, a file without holes that nobody is writing has at most 8 extents
per MiB, plus its edge. Nothing runs it automatically, since servers have no keys.
