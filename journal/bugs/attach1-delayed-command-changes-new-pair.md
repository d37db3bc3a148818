# attach1: a paused mirror changed a primary that had got another standby

Found by a model that read the code, and shown in the simulation.

- **Symptom:** the primary's standby is detached and replaced while a mirror is paused. A delayed `switch` then fenced the new pair's primary, and failed. A delayed acknowledgement of a round released the members' snapshots
  that the new standby had yet to copy, so a promotion lacked them.
- **Cause:** the mirror's commands to the primary did not name their standby. The mirror checked the pair before and after them.
- **Fix:** each names it, and the state machine refuses one for another peer. That also covers the trim of the catalog log, the fence after a promotion, also by a server whose replica is behind, and the detach after a refused pairing.
- **Cost:** it needs feature level 4 and a mirror of this release.
- **Tests:** `TestDelayedSwitchDoesNotFencePrimaryOfNewPair` and `TestDelayedAcknowledgementReleasesNoSnapshotOfNewPair`.
