# acl5: a new laptop silently lacked the volumes of an invitation

**Found by** a model testing people, groups and walls.

**Symptom.** A member by `member invite` was enrolled, even granted the volume as a person, and replaced the laptop. Every command exited with 0, and the volume was lost.

**Cause.** An approval for one device does not pass to another, `member grant --person` kept it, and `person approve` skipped it in silence.

**Fix.** `member grant --person` and `group add` replace such an approval in a new key epoch. An administrator's device passes its volumes on. A reader's or writer's must not, because the approval is for one fingerprint, so `person approve` fails and names those volumes by [the check of a person's devices](../person-access.md).

**Cost.** One key epoch for each replaced approval. A client of the previous release fails in that grant, where it had no effect.

**Test.** `TestNewDeviceGetsInvitedVolumesOrNamesThem`.
