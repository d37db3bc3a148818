# sec2: a revoked device's locks never ended

**Found by** a model testing members and access.

**Symptom.** A device that also belonged to another volume kept renewing its session, while the servers refused its unlock.

**Cause.** Nothing ended a removed device's records.

**Fix.** Once the gates and fences are in force, the cluster group asks the shards which of the device's sessions have a lock, pin or hold in the volume, and
ends those. If a shard does not answer within 5 s, it ends all. Ending all was the first attempt: the next write in any of them, even to another volume, then
had an unknown outcome.

**Cost.** A session with records in two volumes loses both. An administrator of the cluster keeps its sessions, since it can still unlock.

**Test.** `TestRevocationEndsOnlySessionsWithRecordsInTheVolume`.
