# code2: a replaced laptop could not approve the release of a hold

**Found by** a model reviewing the code.

**Symptom.** `hold release` on the new laptop of an administrator failed.

**Cause.** A hold records device keys.

**Fix.** From feature level 4 on, an enabled device also counts if its person has a recorded device. A name that was enrolled again has none.

**Cost.** None.

**Test.** `TestLaterDeviceApprovesReleaseForItsPerson`.
