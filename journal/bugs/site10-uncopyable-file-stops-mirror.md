# site10: one file stopped its volume's mirror for good (also rep1)

Found by a model testing the mirror.

- **Symptom:** after a lost block, or a file that did not fit, the lag grew for ever, even after the file was purged.
- **Cause:** the round retried one hidden snapshot.
- **Fix:** the extent of a lost block is imported without the block, so it reads as missing (see [twin1](twin1-read-error-leaves-holes-in-standby.md)). After a lack of space, the next attempt takes a new snapshot.
- **Cost:** a member's snapshot with an oversized file still delays its volume until it is deleted.
- **Test:** `TestUnreadableBlocksStopNoOtherFile`, `TestRemovalOfOversizedFileResumesMirror`.
