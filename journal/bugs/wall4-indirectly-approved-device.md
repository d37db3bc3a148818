# wall4, wall6, wall7: a wall or disabling did not name a device that was approved through another

**Found by** a model testing the change for [wall1](wall1-approved-device-survives-disabling.md) on real processes.

**Symptom.** Dave approved his second device as the administrator `scanner`, which approved `printer`. `member deny dave` named only `scanner`. Once that was revoked, the command exited with 0, and `printer` read later data.

**Cause.** The commands followed one level of signers. A first fix followed the current administrators, and only for a wall: `person disable` asks the servers, whose search it left unchanged (wall6). That search also answered a member with an empty list, so a person who disabled her own lost laptop was told of nothing (wall7). Another model found those two on real processes.

**Fix.** The keyring's records have the approval of every administrator that the volume has ever had. Both commands follow those by key (`chain.FindDelegates`), so a revocation or demotion no longer ends the chain.
It ends at an enrolled person, whose key the leaver cannot have chosen. A member now gets the answer for its own person's devices ([wall8](wall8-own-disabling-scope.md) has its limits).

**Cost.** `person disable` reads the keyring of each volume that has an invited device, within the existing limit of a page. A reader or writer whose role another administrator has since changed has that one's approval, and is not named.

**Tests.** `TestIndirectlyApprovedDevicesAreListed`, for both commands, and after a demotion and a revocation. `TestPersonListsDevicesThatLostDeviceApproved`.
