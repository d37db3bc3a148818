# conn1: `Put` stored zeros for a seekable reader that was not an `*os.File`

**Found by** a model testing the clients, with a file of afero's in-memory file system. `Put` succeeded and stored 9,000 zeros.

**Cause.** Any reader with `Stat` and `Seek` was probed with `SEEK_DATA`, which `io.Seeker` does not define. That file ignored it and stayed at the end, so all of it counted as a hole.

**Fix.** Only an `*os.File` itself is probed. The project's own readers opt in with `sparse.HoleSkipper`. No other reader is repositioned.

**Cost.** A caller's type that embeds an `*os.File` no longer keeps holes, which was never promised.

**Test.** `TestOnlyOperatingSystemFilesHaveHoles`.
