# big6: a hole in a fragmented file stops all writers for seconds

**Found by** a model testing large files.

**Symptom and cause.** A hole of 1 GiB over 262,144 extents, under a snapshot, delayed writes in another volume by 3.8 s. One Raft entry retired every extent, with three keys each.

**Fix.** From feature level 4 on, a hole over more than 8,194 extents becomes a range tombstone with an end, which the sweep applies, as for a [truncate](../truncate.md).

**Cost.** The blocks of such a hole count as stored until they are swept. A file with 64 unswept tombstones makes the next such hole wait.

**Second fix.** One write of up to 2 GiB over as many extents still retired them in its entry. A tombstone cannot hide them, because their pages get the new extent. So once a commit has retired 8,194 extents, it moves
those of each further page to one retained record, which the sweep splits (`server/meta/content/deferred.go`). That is two keys for a page instead of up to 193. Lookups and listings already read such records.

The entry still reads and moves each page that it overwrites, up to 8,192 of 2 KiB. So its time is bounded by the size of the write. It was not timed on real processes. Until the sweep, the old blocks count as stored,
and each commit of the file scans its pages for a reused write ID.

Rejected: a defragmentation by the client before the write. It reads and uploads the bytes that are about to be overwritten, and earlier clients would not do it.

**Test.** `TestHoleOverManyExtentsIsLeftToTheSweep`, `TestWriteOverManyExtentsLeavesThemToTheSweep`, and the seeds from 48 on of `TestModel` in `server/meta/content`.
