# site1: a client that outlived a failover and a failback sealed writes under a lost key

**Found by** a model testing the mirror.

**Symptom, cause and fix.** As in [site15](site15-write-under-lost-key.md). Here the promotion loses the epoch, and `mirror confirm` reuses its number.

**Test.** `TestClientSealsNothingUnderKeyLostInPromotion`.
