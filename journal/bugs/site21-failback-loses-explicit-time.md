# site21: a failback lost a file's explicit modification time

Found by `TestRandomHistories`, which a model wrote.

- **Symptom:** after a switch, `touch -d` and the switch back, the file had the time of its last write.
- **Cause:** the time is bound to a generation, and each site counts its own. With equal contents the round imported no state.
- **Fix:** a round that copies an inode raises the standby's generation to the primary's.
- **Cost:** one more command for such a file.
- **Test:** `TestFailbackKeepsExplicitTimeOfUnchangedContents`.
