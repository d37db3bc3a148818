# audit5: the file audit lost the paths that the other site had removed

Found by a model testing two planned switches.

- **Symptom:** switch, remove a directory, and switch back. `audit files PATH` in the first site listed none of the earlier reads below it, and exited with 0.
- **Cause:** the audit keeps the sealed name that a removal takes away, but an import removed entries without it.
- **Fix:** in a site that may have been a primary, an import adds a `mirror` record with each entry that it removes or replaces. That keeps the name for as long as any earlier record.
- **Cost:** such a standby stores one record for each mirrored removal or rename, for 90 days and within the limit of the mirror's device. Names that were removed before feature level 4 stay unknown.
- **Tests:** `TestFileAuditKeepsPathsThatOtherSiteHasRemoved` and `TestNamesOfImportedRemovalsExpire`.

**Open (audit5-trash).** That site's own trash entries below the directory still have relative paths. A restore creates directories again from their trash records, innermost first in the trash. An import sees
entries in the order of their keys, and cannot tell a removal from a rename until its round ends. `TestTrashKeepsPathsThatOtherSiteHasRemoved` is expected to fail.

**A dropped attempt** made the client fail instead. `RestoreTrashBelow` restored what it could, and then failed with the number of entries that have a relative path. `ListVersions` failed if such an entry had the file's base name.
Three runs on simulated clusters showed:

- After the test's two switches, both calls failed, and `--below /` counted the one entry.
- So did `--below /other` and `versions /other/draft`, which have nothing to do with that entry. Nothing says where its directory was, so one such entry fails every `--below` in the volume, and hides the snapshots' versions of each file of its name.
- In a healthy cluster without a switch, 2 of 120 calls of `--below /other` failed while another client removed 40 directories elsewhere. A directory that is removed between the listing of the trash and the lookup of its name also gives a relative path.

It thus broke ordinary restores. A second listing might remove that race, but not the unrelated failures. Keeping the path needs a change of what replicas apply, which was not tried.
