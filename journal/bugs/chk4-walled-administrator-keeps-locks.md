# chk4: a walled `admin` keeps its locks and share modes

**Found by** a model testing [the role of an administrator's device](../administrator-devices.md). The release has it too.

**Symptom.** An SMB handle of `admin` without sharing kept the volume's members from opening the file, 70 s after a wall against `admin`.

**Cause.** A removal ends the sessions of a device's certificate. Those of `admin` belong to a certificate that identifies no device.

**Fix.** **Still open.** A session must record its device, which changes what replicas apply. Ending all of that certificate's sessions would also end those of devices that keep their role.

**Cost.** The lock lasts until that program releases it or exits.

**Test.** `TestWallEndsLocksOfAdministrator`, marked.
