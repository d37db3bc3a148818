# probe2: a restore turned an incomplete file into one of 1 byte

**Found by** a model testing the operator's tools. A snapshot had files that `force-rejoin` had left incomplete. `snapshot restore` replaced their rewritten versions with 1 byte each, and exited with 0.

**Cause.** The restore used the placeholder size of such a file without checking its mark. The mount's `.snapshots` did not check it either, and read the older state.

**Fix.** A restore skips these files, restores the others, and then fails with the first one's path. Stopping at once would have made the rest of that snapshot's tree hard to restore. The mount refuses to open them.

**Test.** `TestRestoreSkipsIncompleteFileAndFails` failed before, and the reproduction script passes. `TestIncompleteFilesGiveIOErrors` covers the mount's refusal.
