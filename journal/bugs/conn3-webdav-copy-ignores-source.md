# conn3: a WebDAV `COPY` is not ordered with mutations of its source

**Found by** a model testing the clients and connectors.

**Symptom.** A `MOVE` within a directory that was being copied left the file out of the copy. Two crossed copies emptied both directories.

**Cause.** A `COPY` held byte-range locks only for its destination.

**Fix.** It also holds the subtree of its source, by the request's path and by the resolved one, and reads from the latter. It needs no token for them.
A shared lock would not do, because every mutation below the source takes that byte shared too.

**Cost.** Copies of overlapping sources run one at a time, and WebDAV mutations of a source wait for its copy. Mounts and the SDK do not.

**Test.** `TestCopyIsOrderedWithMutationsOfItsSource`.
