# dr16: a failback mixed an unfinished restore into a volume

Found by a model testing the mirror.

- **Symptom:** a truncated and purged file was back with its contents.
- **Cause:** the first round assumed empty shards.
- **Fix:** a volume that the catalog publishes over an unfinished restore counts as diverged.
- **Cost:** none.
- **Test:** `TestFailbackReplacesUnfinishedRestore`.
