# stor4: a late copy of truncated blocks stayed for 7 days

**Found by** a model testing the storage servers. One disk was frozen for 9 s while a file was written and truncated. It still held all 21 blocks 90 s later.

**Cause.** The erasure came before the copy. The copy was then an orphan, and orphans were only deleted, which leaves their bytes to compaction.

**Fix.** Orphans are erased. A shard's answer does not say whether a block was ever committed, so this covers those of failed commits too.

The same leak had a second path: a server that a group was leaving was never reconciled, so after a restart it kept what it had missed until the move ended.
It now asks the shards about that group's fragments.

**Cost.** Each orphan is written once more, as zeros, and a round that finds one in the active segment seals it.

**Tests.** `TestLateCopyOfTruncatedBlocksIsErased`, `TestServerThatGroupIsLeavingErasesWhatItMissed`.
