# site14: a switch left the trash's policy behind (also switch1)

Found by a model testing the mirror.

- **Symptom:** the new primary had the default retention, and the command said that nothing was lost.
- **Cause:** the policy has no versions, so no round copied it.
- **Fix:** the mirror copies it after its audit entry, at each start, and in a switch. The command says that the entries stay.
- **Cost:** two reads per volume at each start and switch.
- **Test:** `TestTrashPolicyFollowsPrimary`.
