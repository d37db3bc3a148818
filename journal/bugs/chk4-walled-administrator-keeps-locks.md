# chk4: a walled `admin` keeps its locks and share modes

**Found by** a model testing [the role of an administrator's device](../administrator-devices.md). The release has it too.

**Symptom.** An SMB handle of `admin` without sharing kept the volume's members from opening the file, 70 s after a wall against `admin`.

**Cause.** A removal ends the sessions of a device's certificate. Those of `admin` belong to a certificate that identifies no device.

**Fix.** Once a client of an administrator has opened a volume with keys, `OpenSession` records its device, also for a session that exists. The one function that lists a member's sessions includes those, so a removal, a wall and a disabling treat
them alike. The sessions of keyless work, such as a backup, have no device and stay.

**Cost.** A new table at feature level 4, and one more commit for a session that precedes its client's first volume.

**Tests.** `TestRemovalEndsLocksOfAdministrator` replaces the marked test, covers all three commands, and waits 2 s for the shards as the members' test does. `TestRandomCommandsMatchModel` checks locks after every command.
