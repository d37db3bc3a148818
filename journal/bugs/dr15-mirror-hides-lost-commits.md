# dr15: the mirror hid the lost commits of a file

Found by a model testing the mirror.

- **Symptom:** on the standby such a file had older contents, and no error.
- **Cause:** the export omitted the inode's minimum version of the contents.
- **Fix:** the mirror compares the two, and imports the inode with a minimum that no contents reach. A file without any contents no longer stops the round.
- **Cost:** none.
- **Test:** `TestFileWithLostCommitsStaysDamaged`.
