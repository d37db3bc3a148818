# dr2: `trash restore --below` failed after a failback

Found by a model testing the mirror.

- **Symptom:** it stopped at the entry of a directory that had its name again.
- **Cause:** the failback left that entry.
- **Fix:** as [dr1](dr1-trash-returns-truncated-bytes.md).
- **Cost:** as dr1.
- **Test:** `TestFailbackErasesTrashEntryOfDirectoryThatHasItsNameAgain`.
