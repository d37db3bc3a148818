# Freeing space on a disk that another program keeps full

## Problem

A storage server kept a ballast file, and deleted it when the disk was full. A program that retries its writes takes that space first. Every
truncate then failed, because it must store an edge block. Deletions freed nothing either, because a segment was removed only after a checkpoint,
which is a new Pebble table.

## Options

| Option | Assessment |
| --- | --- |
| A larger ballast | Reasoned about. Released space goes to whoever asks first, whatever its size. |
| The Raft log's reserve, allocated after the tail | Reasoned about. Ordinary puts use it up before the store notices, and sealing a segment releases it. |
| Preallocated files for Pebble too | Reasoned about. Each checkpoint consumes one, and a table cannot be recycled without releasing its blocks. |
| Reserve files for the log, and removal without a checkpoint | Built. |

A reserve file becomes a segment by a rename, and a removed segment becomes a reserve file by a rename and zeroing. So the space never passes
through the file system. A truncate's put that lacks space is repeated there, and the client sees no error.

Removal without a checkpoint is safe for deleted blocks: after a crash they are reported as damaged, and the shards say that they are not
referenced. It was not safe for moved blocks, because replay discarded a copy and trusted its source. Copies are now replayed as puts, and carry
their operation, or a put that could still commit would be taken for garbage. Erasure in place still waits for a checkpoint, since replay could
otherwise choose a zeroed copy.

My first version refilled the reserve files to four segments whenever the disk was full. An existing test showed that deletions then freed no
visible space at first, and four servers on one small disk kept 107 MiB more than with the present limit of two. The store now fills them to that
limit only while a checkpoint does not fit.

A rename can need space too. On ext4 the test below failed in one of two slow runs, because sealing had to extend the directory. The log now
grows its directory in advance, by creating and removing long names. In a large directory one hash bucket can still be full, so a rename tries
eight names. Only injected errors have tested that.

## Result

Three metadata and four storage servers shared a 1,500 MiB tmpfs with 180 MiB of files. Another program retried a write every millisecond. I
truncated one file 20 times and deleted four of the other five. These are single runs.

| | Before | After |
| --- | --- | --- |
| Truncates that succeeded | 0 of 20 | 20 of 20 |
| Storage directories, 30 s after the deletions | 548 MiB, unchanged | 227 MiB, from 552 |

`TestTruncatesAndDeletionsFreeSpaceWhileAnotherProgramTakesAll` does the like for one store on tmpfs, ext4 and XFS. It skips without the right to mount.

## What Pebble's source showed

| Finding in version 2.1.7 | Consequence |
| --- | --- |
| `Metrics` takes the manifest lock. | A manifest write that waited for space also stopped the space monitor and compaction. Measuring and compacting the index are now tasks of their own. |
| A failed open in a flush or a compaction is a background error. | One `EMFILE` stopped the server. Opens now wait for a descriptor. |
| `Iterator.Value` drops its error. | A scan could have decoded a nil value first. It uses `ValueAndErr`; no test provokes that. |
| `AsyncFlush` starts a new memtable at each call. | No flush starts while an earlier one waits for space. |
| A failed manifest write is fatal. | A storage or metadata server that was stopped while that write waited for space panicked. The write now outlasts `Close` ([the design review](design-review.md)). |
| `Preallocate` keeps the file's size, and may do nothing. | A reserve file's name records its size. |
