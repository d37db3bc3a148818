# acl4: disabling a device disabled those of its earlier namesake

**Found by** a model testing people, groups and walls.

**Symptom.** `person disable bob --device laptop` also disabled the desktop that an earlier, disabled `laptop` had enrolled. Repeating the command after a replacement disabled the new laptop.

**Cause.** The command selected disabled devices too, and the servers follow the enrolments of each selected device.

**Fix.** If an enabled device has the name, only that is selected. A device that is disabled already disables nothing more. The command then fails and names each enabled descendant that is not in `--keep`, because a thief can enrol a device and then disable the stolen one.

**Cost.** A repeated command needs `--keep` to exit with 0.

**Test.** `TestDisablingSelectsNoEarlierNamesake`.
