# garbage1: a drive that returned kept its garbage for 10 s

**Found by** seed 180 of `TestSeedsWithLastingFaults`, in about one run of 50.

**Symptom.** 30 s after every file was deleted, one storage server still reported garbage.

**Cause.** A slow drive was abandoned just before its fault ended, and opened again 30 s later. Its blocks were deleted at once, but a store's first round of compaction comes 10 s after it opens.

**Fix.** A round also starts within a second once the used bytes have fallen below half of those at the last round, or of the log at the start.

**Test.** `TestDeletionOfMostDataStartsRound` failed before.
