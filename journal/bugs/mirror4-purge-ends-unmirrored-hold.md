# mirror4: a purge ended the hold of an unmirrored snapshot

**Found by** reading the code.

**Cause.** Only the former primary has its `unmirrored-N` snapshots. Its successor saw no hold, and the mirror copied the purge. And a purge checked no hold, because a deletion had, but a failback can combine one site's deletion with the other's hold.

| Option | Assessment |
| --- | --- |
| The standby refuses the purge | All volumes share the catalog's log, so the mirror would stop. A standby cannot release the hold either. |
| Each site records the volumes with such holds in the other | Chosen. They change only in a primary, and every mirror and switch begins by exchanging the lists. |

**Fix.** A deletion, a purge and the scheduled purge check the site's own holds and `Site.peer_held_volumes`. `mirror detach` clears the list. A purge between a promotion and the failback cannot know of the hold; the failback then requires backups.

**Test.** `TestHoldOfUnmirroredSnapshotPreventsPurgeInBothSites`.
