# site5: an interrupted switch could not be repeated

Found by a model testing the mirror.

- **Symptom:** neither site served, and the repetition said that the standby was promoted.
- **Cause:** the branch for this case could never be taken.
- **Fix:** `switch` finishes a planned promotion that has begun, and succeeds after one that has ended.
- **Cost:** none.
- **Test:** `TestSwitchContinuesItsPromotion`.

The tester's script kills the command within 0.6 s, which now precedes the promotion, so it is inconclusive. A copy that stops the command at the change of role fails before the fix and passes after it.
