# site23, site24, site25, site27, site30: a third cluster confused the checks of a pair

Found by a model testing the operator's tools, with a temporary second standby.

| ID | Symptom | Cause |
| --- | --- | --- |
| site23 | **A failback erased the old primary's unmirrored changes and volumes,** without a snapshot or a backup. | It trusted the successor's `is_planned`, which was about a later switch with the other standby. |
| site24 | `mirror run` to a detached and promoted standby fenced the serving primary. | Only the standby's record of the pair was checked. |
| site25 | A failback that was refused for the other standby had already deleted and added snapshots. | That check came after the changes. |
| site27 | Repeated after a detach, that failback left a held snapshot without its keyring. | The same: the first run had taken the other standby's checkpoint for this one's. |
| site30 | A run that was refused after a `force-rejoin` and a detach attached the standby again, whose promotion then fenced the primary. | The refusal came after the attachment. |

- **Fix:** what a site records about a pair holds only while both name each other. A primary with another standby is refused before any change, and attaching a standby after a detach clears `is_planned`.
  A standby that refuses to follow is detached again, where it used to stay attached.
- **Wrong guess:** that last rule at first had no exception. `TestMirrorStopsAfterForceRejoinOfPrimary` showed that the refused run is what restores a pairing that `force-rejoin` has lost.
  The exception then covered site30 too, whose script still failed. It now holds only if the primary has not trimmed its catalog log past the standby's cursor. A detach does that, and from feature level 4 on also passes a cursor from lost commits.
- **Cost:** a failback after a planned switch and a detach keeps `unmirrored-N` snapshots, and needs `--backup-dir` for volumes that were purged meanwhile.
- **Tests:** the four in `admin/mirror/third_site_test.go`, and `TestRefusedMirrorDoesNotUndoDetachAfterForceRejoin`.

2,000 seeds of `TestRandomHistories` passed at 0dd9df21, which still had site26 and site28. That test had no third site, and no detach beside a running mirror.
