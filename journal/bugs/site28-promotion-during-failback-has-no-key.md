# site28: a promotion during a failback returned a volume that nobody could decrypt

Found by a model testing the operator's tools. It took a detach and an unmirrored key epoch in the old primary.

- **Cause:** without a shared checkpoint, the old primary's checkpoint is a cut of its own state. The successor's catalog replaces the volume's records at once, but the files only when the first round ends. [shards5](shards5-promotion-during-failback-hides-lost-names.md) had the same cause.
- **Fix:** such a checkpoint keeps the volume's record, keyring, grants and approvals (`cluster/checkpoint_keyring.go`), and a promotion returns to both. That replaces the field of shards5's fix. A live keyring that continues the kept one stays.
- **Rejected:** applying the catalog only with the first rounds of all such volumes. One large or unselected volume would stop the mirror of all others.
- **Cost:** where the keyrings have forked, that promotion loses the successor's revocations and walls in the volume, which `mirror confirm` asks to repeat. A disabling stays.
- **Limit:** groups keep the successor's keyrings. If the kept key is wrapped to an unmirrored key of a group, an administrator with a grant of its own, or the recovery identity, must confirm the volume.
- **Tests:** `TestPromotionDuringFailbackReturnsKeyringOfCheckpoint`, `TestPromotionDuringFailbackKeepsRevocationOfContinuedKeyring`, and a step of `TestRandomHistories`.
