# disk5: an emptied server and restarted servers of an older release waited for each other

**Found by** a model testing the recovery fixes. The cluster IDs of [ops1](ops1-foreign-metadata-disk.md) had introduced it.

**Symptom.** All three metadata servers restarted during an upgrade, the upgraded one on an empty disk. No group ever had a leader.

**Cause.** An older release tells its cluster ID only through a leader. Its election needs a survey report from every server, and an unbound server refused the survey.

**Fix.** An unbound server that has met an older release answers surveys with empty reports. They are true for any cluster, because such a directory has no log and no vote.
It adopts nothing from the request, and still refuses Raft messages.

**Cost.** None.

**Test.** `TestUnboundServerReportsToOlderRelease`.
