# rst4: a laptop that was newer than its group's backup had no access

**Found by** a model testing backups and restores.

**Symptom.** After a rebuild, `person show` listed the laptop and the volume, and `group sync` exited with 0, but the laptop was refused.

**Cause.** The sync compared names, not devices.

**Fix.** It fails and names the device and `group add`, by [the check of a person's devices](../person-access.md). It does not add the device, which may have been revoked. The finder's script expects that it does, so it was rerun as a copy that runs `group add` only if the sync names the device.

A direct grant had the same gap (rst4-direct). `backup confirm` now makes the same check for the volume's people, and fails after the confirmation. `member grant --person` repairs it.

**Cost.** One query per confirmed volume that has such people.

**Tests.** `TestSyncNamesDeviceOutsideItsPersonsGroup` and `TestRestoreAdmitsOrNamesNewerDeviceOfDirectMember`.

That missed a replaced laptop: [confirm3](confirm3-restore-omits-replaced-laptop.md).
