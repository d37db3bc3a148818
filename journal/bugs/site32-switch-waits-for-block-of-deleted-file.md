# site32: after a standby had lost its storage, `switch` kept refusing for one block

Seen twice by a model testing the operator's tools.

- **Cause:** the block was of a deleted file, which only the standby's checkpoint retained, so no refill could get it from the primary. `mirror run` gives such a volume another round after 20 s, but `switch` took over from it and did not.
- **Fix:** `switch` does so too, if placement groups are incomplete.
- **Limit:** a lost block of the standby's own trash or `unmirrored-N` snapshots still needs `--allow-differences`. It is lost.
- **Test:** `TestSwitchReleasesLostBlocksOfFileThatStandbyHasDeleted`.
