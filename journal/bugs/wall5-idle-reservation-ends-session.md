# wall5 (open): an idle reservation of quota makes a removal end a session

Found by a model testing the fix of fuse6, which caused it.

- **Symptom:** a mount with `--all-volumes --write-back` writes and closes a file. A removal from that volume within 2 s ends its session, so it loses its locks in other volumes, as it would with a file still open there.
- **Cause:** a removal ends each session that has a record in the volume, and the reservation is one.
- **Not attempted.** Ignoring that record would leak it, because the gate refuses a removed member's release. The removal should delete it instead. fuse6 was a loss, so its fix stays.
- **Test:** `TestIdleReservationOfQuotaEndsNoLock`, expected to fail.
