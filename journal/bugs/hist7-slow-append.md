# hist7: an append over a slow link fails if anyone else appends

**Found by** a model checking recorded histories.

**Symptom and cause.** A 1 MB append at 3 Mbit/s used up its six attempts. The holder of a lease counted only a whole stored fragment as progress, and stopped
renewing after 5 s without one. The test for the fix found a twin: the renewals waited behind a relayed commit of 250 kB until the lease had expired.

**Fix.** The 5 s count from the last bytes that moved, by the measure of [hist3](hist3-slow-links.md), and the holder's transfers are admitted before its client's
others. After a lost lease, the next attempt does not use the relay.

**Cost.** The other writers of the file wait for one whole upload, instead of 5 s for each of six failed ones.

**Test.** `TestAppendOnSlowLinkKeepsItsLease`.
