# seg7: a damaged manifest hid keys that later returned

Found by the simulation, once it damaged manifests.

- **Symptom:** Pebble panicked in a compaction, on two keys with the same sequence number.
- **Cause:** a new manifest has its tables in the first record, and the sequence number only in the second. If that is damaged, Pebble takes it for a torn tail, and counts from the beginning.
  The stored keys are invisible, so the server catches up as an empty one. They reappear, over newer values, as the number grows.
- **Fix:** both kinds of server refuse a database with a table at or above its sequence number. A storage server rebuilds its index. A metadata server exits, and needs an empty directory.
- **Tests:** `TestShortenedManifestOpensEarlierStateOrIsRefused`, `TestSeedsWithDamagedDisks`.
