# oper3: a rebuilt index listed erased blocks as live

Found by a model testing the operator's tools.

- **Symptom:** a drain ended without copying 210 of 5,000 blocks, which the target had zeroed earlier. An index with a missing or truncated file was never rebuilt.
- **Cause:** erasure keeps record headers, and the replay read only those. Pebble does not classify the missing files as corruption.
- **Fix:** every replay verifies each block and flags the failures as damaged, so a rebuild that a crash interrupts does too. Those errors of `pebble.Open` schedule a rebuild.
- **Tests:** `TestRebuiltIndexDoesNotListErasedBlocksAsLive`, `TestIndexWithMissingOrTruncatedFileIsRebuilt`.
- **Cost:** a rebuild reads the whole log, and reports erased blocks as damaged until they are resolved.
- **Not reproduced or fixed:** from reading, a block that was unreadable on every replica while its group moved away, and is readable again at a rebuild, loses its flag, and `dropGroups` erases it.
