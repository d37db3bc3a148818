# flaky6: an administrator's request was denied at the instant of an upgrade

Found by a model in a full run, in which `TestFeatureLevel2RecordsOpen` failed: `snapshot delete` said that it "needs the identity of an administrator of the volume".

- **Cause:** the client omits its device's proof below feature level 3, because older servers refuse the field. The level rose from 2 to 4 between that decision and the request. A change of a schedule and a purge shared the race. Nothing was changed.
- **Fix:** `CallWithDeviceProof` repeats a denied request that had no proof, if the level now allows one. No test changed.
- **Cost:** below level 3, a denied request takes one more round trip.
- **Test:** `TestSnapshotDeletionSpansUpgrade` holds the request back during the upgrade. Without the fix it gets the same error. Across a real upgrade, a tester (a model) had 2 denials with the old client, and none in 40 deletions with the new one.
