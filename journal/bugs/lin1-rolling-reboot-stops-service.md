# lin1: a rolling reboot beside a failed server stopped the service

Found by a model testing restarts.

- **Symptom:** with one of three metadata servers down, the second clean reboot needed `cluster resume` if it came within 2 s of the first. `status` advised `force-rejoin`, which can lose data.
- **Cause:** a reboot erases a witness's cells, and its peers registered again only every 2 s.
- **Fix:** a server registers at a peer as soon as a survey shows a new incarnation. `status` names `cluster resume` while a majority with disks runs.
- **Not done:** a last registration at a clean stop, because each stop would wait for the witnesses that are down. A restart *while* the peer reboots still needs `resume`, as the manual now says.
- **Tests:** `TestRollingRebootNeedsNoPause`, `TestDiagnosisNamesResumeWhileMajorityRuns`.
