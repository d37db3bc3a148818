# lone2: after one read error, a lone metadata server refused its intact manifest

Found by a tester (a model), with real processes. It was a regression of [seg6-lone's fix](seg6-older-database-keeps-proof.md), and was never released.

- **Symptom:** the manifest was unreadable during the first start after the upgrade from 1509c7b3. Every later start on the healed disk failed, and advised restoring the backups.
- **Cause:** `HasInvalidManifestRecord` took any error for an invalid record, and `state/invalid-manifest` kept that result.
- **Fix:** it reads the whole manifest before it parses it. A failed read fails only that start. So does a failed listing of the directory, which by a second tester's reading could hide a damaged manifest.
- **Cost:** a start briefly holds the manifest in memory.
- **Tests:** `TestLoneServerStartsAfterFailedReadOfManifest` and `TestManifestCheckReportsUnreadableDirectory`, which fail without the fix. The tester's script and its control pass.
