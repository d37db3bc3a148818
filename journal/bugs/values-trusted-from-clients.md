# Values that servers and commands took on trust

**Found by** a model reviewing the design, from reading alone. They have no IDs.

| Suspicion | Outcome |
| --- | --- |
| Any reader can end another client's retention of open files, by naming its session as `previous_session`. | Fixed from feature level 2 on: the record carries a hash of its owner's name. `TestOnlyItsOwnerEndsARetention`. |
| The same field of a lock request. | Refuted: it lets the caller take a lock that nobody holds, as any reader may, and the owner learns that its lock is lost. |
| Holder IDs of read leases are not bound to a client. | Refuted: an ID is 63 random bits that no other client is shown. |
| A false `reseal` hides a change from `snapshot diff` and `restore`. | Fixed: they compare bytes unless the generations are equal. After a rekey or a defragmentation, they so read both versions. `TestFalseResealHidesNoChangeFromComparison`. |
| `use_reserve`, an inode without contents, and the removal of `recovery`. | Not fixed, and listed in `docs/security.md`. Each takes a writer or administrator who can destroy the volume anyway. Refusing the removal would not help, because servers cannot check a grant. |
| `fsck` skips deleted volumes. | It checks that their blocks are present, and now names the volumes that it could not authenticate. `recover.txtar`. |
| The mount's child processes inherit `CAP_SYS_PTRACE`. | Fixed: their thread clears its ambient set. `TestChildInheritsNoAmbientCapability`. |
