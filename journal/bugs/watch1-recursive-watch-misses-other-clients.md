# watch1: a recursive SMB watch misses other clients' changes in subdirectories

**Found by** a model reading the manual, together with a write that did not set Archive. That one is fixed for files that lack the attribute at their open (`TestWriteSetsArchive`).

**Cause.** Others' changes are polled, and a directory's generation does not cover its descendants.

**Open.** Nothing was built; these options were only weighed. Walking the tree at today's rate of 50 entries per second and watch would be 450,000 per second for 9,000 laptops, and hours late in a large matter.
A periodic `STATUS_NOTIFY_ENUM_DIR` makes each client do that walk. A refusal would cost Explorer its own laptop's notifications. A counter of changes per volume, read from every shard, is the likeliest fix.

**Test.** `TestRecursiveWatchReportsOtherLaptopsChange`, expected to fail.
