# win11: a sleeping laptop regained a byte-range lock into which another had written

**Found by** a model testing SMB.

**Cause.** Only an acquisition removes the tombstones that allow a recovery, and an optimistic SMB write acquires nothing.

**Fix.** From level 4 on, that write's check also fails while the file has a tombstone. The write then takes its transient lock, which removes them.

**Cost.** Until a cluster has level 4, every write outside a lock takes the transient lock. A write to other bytes also ends the sleeper's claim, as another's lock always did.

**Test.** `TestSleeperLosesLockAfterOtherLaptopsWrite`.
