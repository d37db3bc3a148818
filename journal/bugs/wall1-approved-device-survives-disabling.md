# wall1 (open): a device under another name survives its approver's disabling

**Found by** a model reviewing the known bugs.

**Symptom.** An administrator approves a second device under another name, and is then disabled or walled. That device still opens the volume.

**Cause.** Disabling and walls select by member name, not by approver.

**Why it stays.** Selecting by approver was assessed by reading, and not run. The approval of a leaver's second device and that of a colleague differ only in a name that the leaver chose. So the selection would disable,
for good, every colleague who is not enrolled, such as `stayer` in `disable.txtar`. Suspending them until another administrator approves them again would be safe, but is a new state of membership.

**Test.** `TestDisablingCoversDeviceApprovedUnderOtherName` is expected to fail. The wall has no test.
