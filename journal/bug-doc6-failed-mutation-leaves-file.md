# doc6: a failed mutation left an empty file (narrowed)

**Found by** a model that compared the docs with the second release's promises. `append`, `write` and `truncate --create` left one after a refusal by a quota, an offset that was too large, or unreadable input.

**Cause.** They opened with `O_CREAT`, and then mutated.

**Fix.** They mutate a file without a name, and link it unless the name exists. A client that loses that race repeats its mutation on the winner's file. `write` reads its first chunk before it opens.
Removing the file after a failure was rejected, because another client can have it open.

**What failed.** A quota counts holes, so each concurrent `write --offset` charged its whole offset. Of 48 writes, 8 at a time into a new file of 8 MiB under a quota of 12 MiB, 16 got "no space".

**What remains.** Under a quota that has space for them, `write` and `truncate` therefore still create the file first, and a fault or another client's growth can leave it empty.
A fix needs the creators of one name to exclude each other. Appends have no holes, and always use the unnamed file.

**Cost.** A link per new file, and a query of the quota for `write` and `truncate`. The loser of a race uploads twice, and briefly holds up to two more blocks of a quota.
By reasoning, servers then learn the whole blocks in its append's size, or whether its write ends on a block boundary.

**Tests.** `TestFailedMutationCreatesNoFile`, which failed before, `TestConcurrentCreatorsAppendOnce` and `TestCreationOutlivesItsSession`. `TestCreationUnderQuota` has the expected failure.
