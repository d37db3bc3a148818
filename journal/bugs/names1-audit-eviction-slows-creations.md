# names1: past a device's limit of audit records, each creation took longer than the one before

**Found by** a model that profiled creations. After 1,048,576 files from one device within an hour, the next 104,000 spent 330 µs each on eviction, during which the volume's shard did nothing else.

**Cause.** Each new record evicted one, with a scan from the device's lowest key. An hour's records are ordered by file ID, so a new one often lowered that key, and the next scan stepped over all the deleted ones.

**Fix.** From feature level 4 on, a record that precedes the evicted ones is evicted without a scan, and each scan evicts 65 records. [The cost of a creation](../creation-cost.md) has the figures.

**Test.** `TestEvictionsShareScansAndNeverRescanDeletedKeys`.
