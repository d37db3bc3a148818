# site33: a switch to a reused standby succeeded, although that lacked a snapshot

Found by a model that reviewed the fix of [site23](site23-failback-after-third-site.md), and shown in the simulation.

- **Symptom:** a standby is detached and promoted, as in a drill, and gets a held snapshot. The primary switches to another standby and back, and then to the first. That switch reported no difference, but the new primary lacked a snapshot of the other standby.
- **Cause:** both standbys had started site epoch 1, so they issued the same IDs, by which sites match their snapshots.
- **Fix:** the former primary refuses the first catalog if one ID has two times in a volume. It keeps its own catalog, and the message names an empty standby as the way.
- **Cost:** such a site cannot be a standby again while either snapshot exists. The refusal follows the failback's backups and `unmirrored-N` snapshots.
- **Test:** `TestFailbackRefusesSnapshotsWithOneID`.
