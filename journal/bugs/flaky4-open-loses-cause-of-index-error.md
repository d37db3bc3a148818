# flaky4: a failed open of a fragment store could lose its cause

Found by a model in a full run, in which `TestIndexIsRebuiltOnlyIfItStaysUnreadable` failed.

- **Cause:** if a background job of Pebble met the bad sector first, it stopped the store, and `Open` returned an error that only quoted the cause. So `errors.Is` found neither `EIO` nor `ErrIndexDamaged`, by which a drive's failure is classified.
- **Fix:** `Open` joins the cause to its error.
- **Test:** that test, unchanged, failed 63 of 2,067 runs before, and none of 2,063 after.
