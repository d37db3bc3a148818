# trace9: a newly opened file can be reclaimed within its session (open)

**Found by** a model testing the core, by reading. In the simulator, a client is cut off for 12 s after an open, while another removes the file.
It then gets "file was deleted", although a file that it opened 2 s earlier survives. It was not run on real processes.

**Cause.** `Tree.Open`, which the SDK uses, requests its hold only after 1 to 1.5 s. Until then it relies on the grace period of 10 s, which is shorter than a session.

**No fix was attempted.** A hold at each open costs a Raft commit per open. A longer grace period delays all reclamation, and only narrows the bug.

**Test.** `TestNewlyOpenedFileSurvivesRemovalDuringPartition`, an expected failure.
