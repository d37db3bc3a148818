# site13: a purge before the failback ended an unmirrored hold

Found by a model testing the mirror.

- **Symptom:** the rest of [mirror4](mirror4-purge-ends-unmirrored-hold.md): the failback purged the volume in the old primary too.
- **Cause:** the import of a purge checked no hold.
- **Fix:** the standby refuses the staged catalog, and keeps its own.
- **Cost:** that pair cannot fail back. The primary needs an empty standby, and the old site stays for the hold.
- **Test:** `TestFailbackDoesNotPurgeHeldVolume`.
