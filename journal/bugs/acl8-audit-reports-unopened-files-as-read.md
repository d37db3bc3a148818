# acl8: the audit reported prefetches as reads

**Found by** a model testing the released programs. Copying 3 of 60 documents from a mount gave 34 reads.

**Cause.** A prefetch was an ordinary read.

**Fix.** Its requests are marked, and recorded as `prefetch`. The first read that the cache serves sends a lookup in the background, which is recorded as `read`.

The client remembers which files it has reported, and not which it has prefetched: its caches drop entries independently, and a forgotten file must cost a request instead of a record. Ending the prefetch of files would have cost a walk one round trip for each.

**Cost.** One background lookup for each prefetched file that is used. Below feature level 4, a mount prefetches only listings.

**Test.** `TestFileAuditTellsPrefetchesFromReads`.
