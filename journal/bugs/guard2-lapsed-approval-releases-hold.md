# guard2: a lapsed approval of a hold's release counted again

**Found by** a model testing the fixes of revocations.

**Symptom.** Ann approved a release and was demoted. Bob promoted her again, and his one approval released the hold. `hold list` showed her approval throughout.

**Cause.** The fix of [sec4](sec4-one-person-releases-hold.md) tested the author's role only at the second approval.

**Fix.** From feature level 2 on, an epoch that changes roles deletes the volume's lapsed approvals. A certificate's revocation is permanent, so its approvals
are only left out of listings: deleting them would read every snapshot of the cluster in one command.

**Cost.** Such an epoch reads the volume's snapshots, at most 1024. An approval from before level 2 is still listed, although it must be repeated. Hiding it was the
first attempt, and failed `TestFeatureLevel1RecordsOpen`, which expects every released record to be shown.

**Test.** `TestLapsedApprovalNeverCountsAgain`, which also removes and adds the device.
