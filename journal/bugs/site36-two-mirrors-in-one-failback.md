# site36, site37: two mirrors broke each other's failback, and its backup

Found by a model testing the failback's backups.

- **Symptom:** two `mirror run` of one pair never finished a failback that needed a large backup (site36, caused by the retry of [site35](site35-storage-outage-ends-failback.md)). A paused one later wrote into
  the other's finished backup, which was by then the only copy of the volume (site37).
- **Cause:** nothing owned the former primary until it followed. Each attempt's fence ended the other's session, and both opened one temporary file.
- **Fix:** the fence makes the mirror's session the owner, as in a standby. Another mirror waits, a switch takes over, and later fences spare the owner. Each session has its own temporary file, removes those of earlier ones,
  and renames it only if it still owned the cluster after the last byte.
- **Cost:** after a mirror's crash, the next `mirror run` waits for the end of its session, about 15 s. The backup directory holds a killed mirror's temporary file until that backup is written again.
- **Tests:** `TestTwoMirrorsFinishFailbackWithBackup` and `TestPausedMirrorDoesNotChangeBackupOfAnother`.
