# seg3: servers did not start on a full disk

Found by a model testing durability on real disks.

- **Symptom:** a storage server hung before it listened, without a message. A metadata server exited, and panicked at its next start.
- **Cause:** Pebble writes a manifest when it opens. The space that each server holds for a full disk is in its log, which opens later.
- **Fix:** a write that lacks space during the start removes the log's spares, or else halves one reserve file, and is repeated. Both servers log "the disk is full; waiting for free space".
- **Cost:** each such start can shrink the reserve until there is space again. A server whose log has nothing left waits, with all its drives.
- **Tests:** `TestStartOnFullDiskTakesSpaceFromReserveFiles`, `TestStartOnFullDiskReleasesSparesAndWaits`.
