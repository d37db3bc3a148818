# confirm3: a restore silently locked out a replaced laptop

**Found by** a model testing the fix of [rst4-direct](rst4-restored-group-ignores-newer-laptop.md) on real processes.

**Symptom.** After a volume's backup, Bob enrolled a new laptop, and the old one was disabled. After the restore, `backup confirm` exited with 0, and he had no access.

**Cause.** The check compared only a person's enabled devices, and the backup had none of them.

**Fix.** The confirmation also counts the roles that the volume stores for the person's disabled devices. It checks before its key epoch, which removes those. It then fails, and names the device and `member grant --person`.
It grants nothing itself, because the backup cannot show that the person has kept the grant. A name that was enrolled anew has none of the earlier devices, so it is not named.

**Cost.** One field in a query of feature level 4. Once an epoch has removed the old device, a repeated confirmation no longer names the new one.

**Test.** `TestRestoreAdmitsOrNamesReplacementOfDevice`.
