# wall5: an idle reservation of quota made a removal end a session

Found by a model testing the fix of fuse6, which caused it.

- **Symptom:** a mount with `--all-volumes --write-back` wrote and closed a file. A removal from that volume within 2 s ended its session, so it lost its locks in other volumes.
- **Cause:** a removal ends each session that has a record in the volume, and the reservation was one.
- **Fix:** each shard deletes the reservations in lost volumes before it reports the other records. Only ignoring the record would leak it, because the gate refuses a removed member's release.
  Admitting that release instead (reasoned) would let a modified client keep 256 MiB per shard.
- **Cost:** one more read in each shard per removal, and one commit per reservation. `ReserveQuotaCommand` has a new field, within feature level 4.
- **Test:** `TestRemovalDeletesReservationOfQuotaAndEndsNoLock`.

## A warning twice a second

A mount with an open file in a lost or deleted volume logged "registration of open files failed" at every attempt. It now logs a refusal once. The attempts go on, because the device can regain the volume.
`TestRefusedHoldIsLoggedOnce`.
