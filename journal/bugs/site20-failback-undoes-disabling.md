# site20: a failback undid an unmirrored disabling or wall

Found by a model testing the mirror.

- **Symptom:** the old primary admitted the person again.
- **Cause:** the scan replaced both tables without a comparison.
- **Fix:** the standby refuses the staged catalog, and names the person.
- **Cost:** the failback waits until the command is repeated in the new primary. A wall that was lifted there is also named if the keyrings have forked.
- **Test:** `TestFailbackUndoesNoDisablingOrWall`.
