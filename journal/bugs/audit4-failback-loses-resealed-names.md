# audit4: a failback lost the paths that a rekey had resealed

**Found by** a model testing the fix of [audit2-names](audit2-names-keep-old-key.md). No release has it.

**Symptom.** After a rekey while the mirror was stopped, a promotion and a failback, the file audit had no path of any removed file.

**Cause.** The rekey replaced the only copy of each name with one under an epoch that the standby lacked, and that the failback dropped.

**Fix.** At first, a cluster with a standby listed no names to reseal. That reopened audit2-names there, and the rekey claimed that all data was under the new key. Now the server accepts a reseal only once
the standby has its epoch. It asks that site for its position in the catalog log, as the check for a promotion does every second, and the epoch's record must not follow that position. So it stores nothing new.

**Cost.** Each page of names takes a round trip between the sites, and the first waits for the mirror's next poll. If the mirror is stopped or the standby unreachable, the rekey fails after 10 s and says why. It has resealed everything else by then.
The finder's script expects exit code 0 there, so it was rerun as a copy that accepts that refusal.

**Test.** `TestRekeyBesideStandbyKeepsAuditedNames`.
