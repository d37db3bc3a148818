# rst6: a restored volume does not get the schedule for new volumes

**Found by** a model testing the tools of operators.

**Symptom.** After a rebuild, no volume got snapshots, although the operator had run `snapshot schedule --new-volumes` first.

**Cause.** Only the creation of a volume called `inheritDefaultSchedule`.

**Fix.** So does the publication of a restore, from feature level 4 on.

**Test.** `TestRestoredVolumeGetsDefaultSchedule`.
