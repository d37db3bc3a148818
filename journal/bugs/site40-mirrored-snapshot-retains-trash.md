# site40 (open): a mirrored snapshot retains a former primary's trash

Found by a model testing the fix of [site34](site34-trash-of-former-primary-stops-mirror.md), of which it is the rest.

- **Symptom:** after a switch, one snapshot in the new primary keeps the old one from evicting its own trash. A round that needs the space gets `ENOSPC`. Nothing is erased.
- **Cause:** the standby cuts that snapshot with the inodes of its own trash, and a visible snapshot retains every file whose inode it has.
- **Attempt:** two changed lines applied the rule of hidden snapshots to all. The test then passed, as did `TestEvictionBesideMirrorKeepsWhatVisibleSnapshotRetains`. It was not kept: it changes what replicas apply
  after feature level 4 was closed, and takes the contents of unnamed inodes out of members' snapshots in every cluster. Whether backups, `fsck` and comparisons of snapshots tolerate that was not checked.
- **Test:** `TestRoundEvictsTrashOfFormerPrimaryBesideMirroredSnapshot`, expected to fail.
