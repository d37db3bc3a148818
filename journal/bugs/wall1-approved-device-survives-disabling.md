# wall1 (open): a device under another name survives its approver's disabling

**Found by** a model reviewing the known bugs.

**Symptom.** An administrator approves a second device under another name, and is then disabled or walled. That device still opens the volume.

**Cause.** Disabling and walls select by member name, not by approver.

**Test.** `TestDisablingCoversDeviceApprovedUnderOtherName` is expected to fail. The wall has no test.
