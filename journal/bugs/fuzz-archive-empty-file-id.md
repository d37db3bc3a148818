# FuzzArchive failed on a record with an empty file ID

Found by a model running every fuzz target.

- **Cause:** the target wrote its damaged records through the writer's check that a file's records agree, which refused one. The reader was not at fault, and never saw such records.
- **Fix:** the target writes the frames directly. The input is one of its seeds.
