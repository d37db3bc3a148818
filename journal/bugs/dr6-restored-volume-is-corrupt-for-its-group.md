# dr6: a restored volume was "corrupt" for its group

**Found by** a model testing the rebuild of a cluster.

**Symptom.** After a leaver between the backup of a group and that of a volume, each read exited with 7 and suggested a false renewal.

**Cause.** The volume's key is wrapped to an epoch of the group that the group's backup lacks. The manual had that order.

**Fix.** The manual backs groups up after the volumes. In the other order, the refusal says what is missing, and names `volume rekey --rotate`, which the volume needs after its restore anyway.

**Cost.** In the old order, the group still cannot read until that command.

**Test.** `TestRestoredVolumeNamesGroupKeyThatIsMissing`.
