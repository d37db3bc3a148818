# chk6: a walled person extracted an earlier backup after joining a group

**Found by** a model testing the fix of [acl7](acl7-group-members-cannot-extract.md). No release had it.

**Symptom.** Carol was enrolled after a backup, walled from its volume, and added to one of the volume's groups. `backup extract` gave her the files.

**Cause.** It accepted a grant to any current group of the device, and a group's keyring opens its earlier epochs.

**Fix.** That part of the fix is reverted. A check of the wall would end with the volume's purge, and neither the backup nor an approval shows who was in the group at the backup.

**Cost.** acl7 and site11 are open again for every group. A modified client can still unwrap the group's grant, which `docs/security.md` now says.

**Test.** `TestWalledPersonWhoJoinsGroupExtractsNoEarlierBackup`.
