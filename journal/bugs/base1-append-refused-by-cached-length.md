# base1: a cached length refused an append

Found by a model testing the SDK.

- **Symptom:** after another client had truncated a file of nearly the largest size, each append failed as too large until its client read the file.
- **Cause:** the limit was checked against the cached base, which no shard had confirmed.
- **Fix:** that refusal counts as a conflict, as an editor's does, so the append is repeated on the current base.
- **Test:** `TestAppendIsNotRefusedByCachedLength`.
