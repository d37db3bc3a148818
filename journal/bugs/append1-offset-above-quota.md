# append1: appends that race a truncate are acknowledged above the quota

**Found by** a model testing the core, as a lead.

**Symptom.** Under a quota of 6 blocks, appends returned offsets at which the file had 7 or more. The stored usage never exceeded the limit.

**Cause.** A combiner applied appends and then a truncate as one commit, and the shard checks only the final length.

**Fix.** A combiner applies a batch's truncates first, by ascending length. The operations of a batch are concurrent, so any order is linearizable, and in this one the length only grows after the first.

**Rejected, reasoned only.** Leaving such a truncate out of the batch costs it a lease, also without a quota. Sending the peak length would tell servers more about the appends' sizes.

**Cost.** None measured. The server cannot check this, so a combiner of an older release still applies a batch in the order of the queue.

**Test.** `TestAppendsThatRaceTruncatesStayWithinQuota`.
