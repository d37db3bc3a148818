# audit5: the file audit lost the paths that the other site had removed

Found by a model testing two planned switches.

- **Symptom:** switch, remove a directory, and switch back. `audit files PATH` in the first site listed none of the earlier reads below it, and exited with 0.
- **Cause:** the audit keeps the sealed name that a removal takes away, but an import removed entries without it.
- **Fix:** in a site that may have been a primary, an import adds a `mirror` record with each entry that it removes or replaces. That keeps the name for as long as any earlier record.
- **Cost:** such a standby stores one record for each mirrored removal or rename, for 90 days and within the limit of the mirror's device. Names that were removed before feature level 4 stay unknown.
- **Tests:** `TestFileAuditKeepsPathsThatOtherSiteHasRemoved` and `TestNamesOfImportedRemovalsExpire`.

**Open (audit5-trash), not attempted.** That site's own trash entries below the directory still have relative paths. A restore creates directories again from their trash records, innermost first in the trash. An import sees
entries in the order of their keys, and cannot tell a removal from a rename until its round ends. `TestTrashKeepsPathsThatOtherSiteHasRemoved` is expected to fail.
