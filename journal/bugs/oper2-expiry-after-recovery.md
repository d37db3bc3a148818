# oper2: a schedule deleted a snapshot whose hold a recovery had lost

Found by a model testing the operator's tools.

- **Symptom:** 0.3 s after `force-rejoin`, before the operator could repeat the hold, the snapshot was gone. A volume whose undeletion was lost was purged likewise.
- **Cause:** the recovery suspended members, but not the cluster's own deletions.
- **Fix:** nothing of a volume expires or is purged automatically while a recovery has it suspended.
- **Test:** `TestUnconfirmedVolumeIsNeitherExpiredNorPurged`.
- **Cost:** a volume that is deleted at the recovery stays until `volume purge`. The first test wrongly assumed that a deleted volume can be confirmed.
