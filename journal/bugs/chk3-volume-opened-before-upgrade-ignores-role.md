# chk3: a volume that `admin` opened before the servers' upgrade ignores its role

**Found by** a model testing [the role of an administrator's device](../administrator-devices.md). The release has it in every volume.

**Symptom.** A new client of `admin` mounted at feature level 3, and the servers were upgraded. The mount still read 40 s after `group remove`.

**Cause.** The client learns that it must name its device only when it loads the keyring, which a reader of old files never repeats.

**Fix.** **Still open.** The client must reload the keyring of each open volume when the feature level rises. Its cached level can rise late, so that needs a trigger of its own.

**Cost.** An upgrade step: restart the programs of `admin` after the last server.

**Test.** `TestAdministratorLosesVolumeOpenedBeforeUpgrade`, marked.
