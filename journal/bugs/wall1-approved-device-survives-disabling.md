# wall1 (open): a device under another name survives its approver's disabling

**Found by** a model reviewing the known bugs.

**Symptom.** An administrator approves a second device under another name, and is then disabled or walled. That device still opens the volume.

**Cause.** Disabling and walls select by member name, not by approver.

**The attempt.** `person disable` also disabled each invited device that the leaver had approved. The marked test passed. But a colleague whom the leaver had invited was then refused for good, also in a volume that the leaver had
nothing to do with. It was reverted.

**No rule can separate the two.** The approval of a leaver's second device and that of a colleague differ only in who holds the private key, which no server or other administrator can observe. So any rule removes both or neither: it either
leaves the leaver's device, or breaks the rule that one person's removal affects nobody else. Suspending both until another approval would only make the second outcome reversible.

**What changed.** Neither command reports success any more while such a device exists. `person disable` used to warn and exit with 0, and `member deny` said nothing. Both now apply, name each device with its fingerprint, and fail unless
`--keep-approved` is given. A wall covers the volume's own members; for a group that the person administers, it still only warns.

**Cost.** Scripts that disable an administrator who has invited others get exit code 1.

**Tests.** `disable.txtar`. `TestDisablingCoversDeviceApprovedUnderOtherName` and `TestWallCoversDeviceApprovedUnderOtherName` are expected to fail.

The commands also name the devices that were approved indirectly: [wall4](wall4-indirectly-approved-device.md).
