# attach2: a mirror that was paused or cut off never copied again

Found by a model, with the test for a mirror whose cluster has moved.

- **Symptom:** after a minute without contact to the standby, every round failed with "session expired" until the process was restarted. `mirror status` showed the lag. A `SIGSTOP` of 22 s shows it in the fourth release too.
- **Cause:** only a failed poll made the mirror attach again. The standby compares its owner's ID, so it still took the polls of the expired session, while its shards refused the imports.
- **Fix:** each poll first checks that the client's session is still the owner's.
- **Also:** if all metadata servers of a site were replaced during such a pause, the mirror knew no address of it. After an unavailable poll it now adds those that the other site has recorded, which needs feature level 4.
- **Cost:** none measured.
- **Tests:** `TestMirrorOutlastsItsSessionInStandby` and `TestMirrorFindsClusterThatHasMovedDuringItsPause`.
