# site16: `switch` could not copy blocks of a deleted volume

Found by a model testing the mirror.

- **Symptom:** it exited with 4 each time.
- **Cause:** on a cache miss the gate checked the put's volume, which a standby's put need not have.
- **Fix:** that requirement allows a deleted volume.
- **Cost:** none.
- **Test:** `TestSwitchCopiesBlocksOfDeletedVolume`.
