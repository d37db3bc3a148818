# lead9: a returning drive's damaged copies replaced good ones

**Found by** a model following up earlier findings. A removed drive returned with flipped bits. `status` was healthy, and about 80 blocks had two good copies.

**Cause.** A move between drives put each fragment on the target and erased the source. The put skipped the blocks that the target's index listed, so nothing read them.

**Fix.** The move verifies the target's copy first. A bad block is flagged, and the put then replaces it. **Cost:** one read of each block that both drives hold.

**Test.** `TestReturnedDriveDoesNotReplaceGoodCopies`.
