# site5: an interrupted switch could not be repeated

Found by a model testing the mirror.

- **Symptom:** neither site served, and the repetition said that the standby was promoted.
- **Cause:** the branch for this case could never be taken.
- **Fix:** `switch` finishes a planned promotion that has begun, and succeeds after one that has ended.
- **Cost:** none.
- **Test:** `TestSwitchContinuesItsPromotion`.
