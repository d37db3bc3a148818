# audit4: a failback lost the paths that a rekey had resealed

**Found by** a model testing the fix of [audit2-names](audit2-names-keep-old-key.md). No release has it.

**Symptom.** After a rekey while the mirror was stopped, a promotion and a failback, the file audit had no path of any removed file.

**Cause.** The rekey replaced the only copy of each name with one under an epoch that the standby lacked, and that the failback dropped.

**Fix.** A cluster that has a standby lists no names to reseal.

**Cost.** audit2-names is open again in such a cluster. Resealing once the standby has confirmed the epoch would close both, and was not built.

**Test.** `TestRekeyBesideStandbyKeepsAuditedNames`, which also marks audit2-names.
