# dr12: a restored volume repeated generations after a promotion

Found by a model testing the mirror.

- **Symptom:** two contents had one generation.
- **Cause:** the restored generations were above the base of the new pair's site epoch.
- **Fix:** such a generation continues in the next range, in a part that belongs to the epoch.
- **Cost:** none.
- **Test:** `TestRestoredFileRepeatsNoGenerationAfterPromotion`.

## dr12-confirm

- **Symptom:** `mirror confirm` failed with "keyring was rolled back" for such a volume.
- **Cause:** a device accepts one rollback for each site epoch in the keyring, which already had the number that the new pair began with.
- **Fix:** the record that ends a review names an epoch above all in its keyring. In a volume that was never restored, that is still the pair's.
- **Cost:** none. A server that falsely reports a pending review gains nothing, because it could already report any site epoch to `mirror confirm`.
- **Test:** `TestConfirmationOfRestoredVolumeGivesUpLostKey`, which now includes a second device.
