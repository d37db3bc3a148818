# site22: intact files were "corrupt" just after a failback's switch

Found by `TestRandomHistories`, which a model wrote.

- **Symptom:** a lookup failed because the data seemed to name a key epoch beyond the keyring.
- **Cause:** shards kept the fence of the old primary's lost epochs until the repair that follows a promotion.
- **Fix:** a standby's shard lowers the fence when it follows the imported keyring.
- **Cost:** none.
- **Test:** `TestFormerPrimaryForgetsItsLostKeyEpochsBeforeItServes`.
