# switch1: a switch compared neither the snapshots' contents nor the members

Found by a model that read the code, and shown in the simulation by dropping changes from a round.

- **Symptom:** a standby that had missed a change, as those of the fourth release could, cut wrong snapshots. `mirror detach` repaired its live volume, and the switch then succeeded. So it did after a missed revocation.
- **Fix:** the switch goes back from the checkpoint, which it has compared whole, and compares the keys that either site has changed between each snapshot and the next equal one. It also scans the members' tables
  of both sites, and ignores the keys that the primary has logged since the last copy.
- **Cost:** two listings of changes for each snapshot, and two lookups for each changed file, before the fence. Not measured at scale.
- **Left out:** the snapshots' block maps. A disk image with 100 snapshots would be read 100 times, while no round runs. A round imports a file's version only together with its whole map.
- **Tests:** `TestSwitchRefusesStandbyThatHasMissedChange`, `TestSwitchRefusesStandbyThatHasMissedRevocation` and `TestChangesDuringComparisonAreNoDifferences`.
