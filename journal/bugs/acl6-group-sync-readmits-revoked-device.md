# acl6: `group sync` readmitted a revoked laptop

**Found by** a model testing people, groups and walls.

**Symptom.** `member revoke bob --device laptop --all-volumes` exited with 0. The next sync of the unchanged directory gave the laptop the new keys.

**Cause.** The device stayed enrolled, and every grant to a person includes all enabled devices.

**Fix.** The command revokes, then fails and names `person disable` while the device is enrolled and enabled. With `--volume`, it does so if the device had the volume through its person. It does not disable by itself, because that is permanent and extends to the devices that this one has enrolled. Refusing before the revocation would keep a volume's administrator from stopping a thief at once.

**Cost.** A script that revokes an enrolled device must disable it first.

**Test.** `TestRevocationOfEnrolledDeviceNamesDisabling`.
