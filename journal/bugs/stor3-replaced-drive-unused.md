# stor3: a replacement drive stayed empty while clients wrote

**Found by** a model testing the storage servers. One of two drives failed and the other filled up. Its replacement took no group for as long as the load ran.

**Cause.** Drives were balanced only while every group was reconciled, and each put that the full drive refused left its group unreconciled.

**Fix.** Balancing does not wait. **Cost:** it can move garbage that reconciliation would have removed, and shares the rate limit with repair.

**Test.** `TestReplacedDriveIsUsedWhileGroupsAreUnreconciled`.
