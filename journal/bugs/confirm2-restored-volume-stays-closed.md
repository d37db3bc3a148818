# confirm2: a restored volume stayed closed after a repeated revocation

**Found by** a model testing the fix of [dr12-confirm](dr12-restored-volume-repeats-generations.md).

**Symptom.** After a promotion, the administrator of a volume from another pair's backup repeated a revocation and ran `mirror confirm --yes`. The volume stayed closed to its members.

**Cause.** The command took the administrator's record from the earlier pair for one that accepts this promotion, and the revocation had already replaced the retired key. So it started no epoch.

**Fix.** It starts one whenever the volume awaits its review.

**Cost.** None.

**Test.** `TestConfirmationOfRestoredVolumeGivesUpLostKey`.
