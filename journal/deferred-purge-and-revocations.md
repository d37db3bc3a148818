# Deferred purges, stored revocations and the core's known issues

**Problem.** One operator without any key could erase a volume with `volume delete --yes`.

**Decision.** From feature level 3 on, the leader marks each deletion as deferred, whichever command sent it. Below that level the client and the leader refuse a deletion: at first it fell back to an immediate purge, after a prompt that promised 7 days. An earlier purge needs a device with the role admin.
A member's certificate names its device. An administrator's does not, so it adds the device's signature of the volume's ID, which the leader keeps out of the log.
Naming the device without a signature was rejected, because an operator can list the members' keys.

| ID | Verdict | Evidence (details in `bugs/`) |
| --- | --- | --- |
| known13-edge | Fixed | `TestAppendWithoutEdgeBlockDoesNotRevealAlignment` |
| trace9 | Fixed for a session's lease. Without a session and without a trash, a read gets a clear error. | `TestNewlyOpenedFileSurvivesRemovalDuringPartition`, `TestFirstOpenSurvivesRemovalDuringPartition` |
| admin3 | Fixed | `TestResumedRestoreReplacesLostBlocks` |
| oper10, sec3 | Fixed | `TestAdministratorWhoseRevocationWasLostCannotConfirm`, `TestStorageServerRefusesRevokedOperatorAfterRestartInOutage` |
| lead7 | Fixed; no fix for rescue commands | `TestCutOffServerRefusesRevokedAdministrator` |
| fence1 | Fixed | `TestCancelledProposalDoesNotFollowLaterCommand` |
| ops1 | Refused | `TestDialRefusesServerConfiguredAsClusterOfOne`. Most configured addresses must reach a cluster of one. A configuration that lists only that server equals the one after a rebuild on it. |
| pub3 | Fixed | `TestRevocationCoversEarlierReleasesCertificateFromTheFuture` |
| redo2 | Refused for the client that wrote; no fix for others | For another or a restarted client, every surviving state equals that of a run without the lost commit. Only refusing every older file would differ. `meta/recovery_older_state_test.go` asserts the surviving state. The same running client names its own commit in each later one (`TestAppendThroughNewDescriptorRequiresOwnCommits`), and remembers 131,072 files instead of 16,384. Still unchecked for it: older files, a combined write, a reply without a generation, and the rename of a directory. |
| disk3 | No fix | If no witness of the first number answers, the states equal those before the first recovery. A random or clock-based number only makes a repeat less likely. |
| api7 | No fix | Stores into a dirty page change no attribute and take no lock, so any finite number of reads can see the same mix. |
| known2, known13, known14, known15 | Open, as the one row known2 | Their four tests stay expected failures. |
