# site19: an interrupted failback left a site that could not be promoted

Found by a model testing the mirror.

- **Symptom:** the old primary had every file, but refused `promote`, `promote --fenced` and backups.
- **Cause:** it gave up its whole catalog before the scan of the next.
- **Fix:** a scan is staged, and applied in one command.
- **Cost:** that command has every record that differs, apart from audit entries.
- **Test:** `TestFailbackCanBePromotedBeforeItsCatalogIsWhole`.
