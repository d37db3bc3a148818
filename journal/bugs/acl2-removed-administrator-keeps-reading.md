# acl2: the mount of a removed administrator kept reading

**Found by** a model testing people, groups and walls.

**Symptom.** After `group remove G admin` or `member deny admin`, the running mount of `admin` read every earlier file of the volume.

**Cause.** The gate checked no role for a certificate that administers the cluster, and the client kept its keys.

**Fix.** Once such a client has opened a volume with keys, each of its requests for that volume has the device's key, and the gate checks that device's role. See [the design](../administrator-devices.md).

**Cost.** 33 bytes in those requests. It needs feature level 4. Only `volume rekey` stops a modified client. The removal does not end the locks of that mount, which can still release them.

**Test.** `TestAdministratorLosesFilesWithItsRole`.
