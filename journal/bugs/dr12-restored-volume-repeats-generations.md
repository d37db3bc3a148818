# dr12: a restored volume repeated generations after a promotion

Found by a model testing the mirror.

- **Symptom:** two contents had one generation.
- **Cause:** the restored generations were above the base of the new pair's site epoch.
- **Fix:** such a generation continues in the next range, in a part that belongs to the epoch. The same restart of epochs still affects `mirror confirm`: see the known issues.
- **Cost:** none.
- **Test:** `TestRestoredFileRepeatsNoGenerationAfterPromotion`.
