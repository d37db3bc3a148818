# cli5: a write beside a conditional removal or rename was acknowledged and lost

**Found by** a model testing the SDK, the commands and WebDAV. `WriteFile` and `RemoveIfUnchanged` on one generation both returned nil in over 80 of
100 races, and no name had the bytes. `blindfs append` beside a WebDAV `DELETE` with `If-Match` lost its record too.

**Cause.** A write by path is a lookup in the volume's shard and a commit in the file's. The conditional change froze the file, compared it, unlinked it
and unfroze it. The commit waited for the freeze, and then applied to a file without a name.

**Fix.** The file's shard counts freezes. A commit by path names the count as of which its path was checked, at first 0. With another count it conflicts and
learns the current one, which the shard reports only while the file is not frozen. The client resolves the path again, and either commits with that count or
starts over. `WriteFile`, `WriteFileIfUnchanged`, `Truncate`, `O_TRUNC`, and the commands `append`, `write` and `truncate` do this. An open file keeps the POSIX rule.

**Rejected.**
- A lookup after the commit, and a second write. A reader could see the write, then a removal, then the write again.
- The count in the reply to the lookup. The server reads the entry before the state, so a whole conditional change fits between the two.
- A new generation at the end of the freeze. It changes the ETag of a moved file, and an unconditional write would not notice.

**Cost.** Feature level 2; below it, and for clients of earlier releases, the race remains. A file that was ever frozen costs each such write a refused commit, a lookup and a
second upload. In such a file's queue, these writes are not handed to its combiner.

**Tests.** `TestWriteByPathSurvivesConditionalRemoval` starts the removal at each instant of a distant client's write. `TestAppendSurvivesConditionalRemovalAfterOpen` covers the commands.
