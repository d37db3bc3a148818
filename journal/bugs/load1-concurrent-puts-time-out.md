# load1: concurrent puts of one path fail after 30 s

**Found by** a model testing under load.

**Symptom and cause.** 249 of 300 puts failed. Each reserved an inode that was already replaced, and the end of a reservation woke all waiters, of which all but one
went on without it.

**Fix.** A reservation passes to its waiters in order. A put reserves only an inode that it has read under the entry's reservation, and releases all that it
has reserved. The 300 puts take 2.4 s.

**Cost.** Each client that stops without closing its connection delays that queue by about 1 s.

**Test.** `TestConcurrentPutsOfOnePathTakeTurns`, `TestReleasePassesTheKeyToTheNextSession`.
