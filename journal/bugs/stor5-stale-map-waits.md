# stor5, lead3: a stale cached map makes a write wait for failed servers

**Found by** a model testing storage servers (stor5), and one following up earlier findings (lead3).

**Symptom.** A small write failed after 30 s although quorums existed, while one disk hung, or while two holders of a moving group were unreachable.

**Cause.** The write fetched its base by the cached map, which named a deleted version. It fell back to a lookup only once all holders but one unreachable
one had said that they lack it. A server with a hung disk answers pings, so it never counted as unreachable.

**Fix.** A predicted fetch gets one round of the replicas, and ends as soon as two lack the version. A lookup follows any failure but a timeout. For
other reads, a server that the map marks as down and that does not answer counts as unreachable.

**Cost.** A lookup that a retry would sometimes have saved.

**Tests.** `TestDeletedVersionIsReportedDespiteHungDisk`, and `TestStaleMapDelaysNoWriteWhileGroupsMove`. Its case with a storage server at 1 Mbit/s passed before the fix too.
