# acl10: an administrator changed a volume in which it was a reader

**Found by** a model testing people, groups and walls.

**Symptom.** `write`, `put` and `rm` by `admin` succeeded although `person show` said reader.

**Cause.** As in acl2. `GetVolume` also took the certificate's role for the device's.

**Fix.** As in acl2. `is_read_only` follows the device's role.

**Cost.** As in acl2.

**Test.** `TestAdministratorThatIsReaderChangesNothing`.
