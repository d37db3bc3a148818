# chk3: a volume that `admin` opened before the servers' upgrade ignores its role

**Found by** a model testing [the role of an administrator's device](../administrator-devices.md). The release has it in every volume.

**Symptom.** A new client of `admin` mounted at feature level 3, and the servers were upgraded. The mount still read 40 s after `group remove`.

**Cause.** The client learns that it must name its device only when it loads the keyring, which a reader of old files never repeats.

**Fix.** A client that may hold an administrator's certificate, has connected below feature level 4 and has opened a volume, polls the level every second. Once that is 4, it asks again for each such volume whether to name its
device, and then also records the device for its session ([chk4](chk4-walled-administrator-keeps-locks.md)). The refresh that every client makes each minute would have left a window of that length.

**Cost.** One `GetCluster` per second from each such client until the upgrade. The role applies 1 s after the level rises, and to the session after its next renewal. A client of the fourth release names no device, so servers cannot tell its
reads from a backup's, as with a modified one.

**Test.** `TestAdministratorLosesVolumeOpenedBeforeUpgrade`, which now also checks a lock from before the upgrade.
