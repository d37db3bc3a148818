# big6: a hole in a fragmented file stops all writers for seconds

**Found by** a model testing large files.

**Symptom and cause.** A hole of 1 GiB over 262,144 extents, under a snapshot, delayed writes in another volume by 3.8 s. One Raft entry retired every extent, with three keys each.

**Fix.** From feature level 4 on, a hole over more than 8,194 extents becomes a range tombstone with an end, which the sweep applies, as for a [truncate](../truncate.md).

**Cost.** The blocks of such a hole count as stored until they are swept. A file with 64 unswept tombstones makes the next such hole wait.

**Not fixed.** One write of up to 2 GiB over as many extents still retires them in its entry (by reading).

**Test.** `TestHoleOverManyExtentsIsLeftToTheSweep`, and the seeds from 48 on of `TestModel` in `server/meta/content`.
