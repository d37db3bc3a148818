# rec5, sim3: session timeouts after an outage

**Found by** `TestOutageOfLeaderExpiresNoSession`, in 8 of 30 runs.

**Symptom.** In the case `all servers`, a session still existed 20 s after its last renewal. In the case `leader`, in 2 of 300 runs, a session had expired
12 s after the leader's failure.

**Causes.** If the third server won the election after the outage, the delay of [sim3](sim3-crash-loop-keeps-sessions.md) made the second take over 4.7 to 5 s after the
renewal. A silence below 5 s is not passed on, so the session lasted 20.0 to 20.3 s. In the other case, an election of 0.5 s and the grace period of 11.25 s ended
with the leader's tick at 12.0 s.

**Fix.** A server that knew no leader for 5 s takes the group over without the added delay. Either the others had a long term meanwhile, or nobody
had one. The session then lasted at most 18.3 s in 24 runs. The grace period is 12 s.

**Rejected, reasoned only.** A longer delay moves the takeover into the period in which it grants the grace period. An exact transfer of all silences at a planned
takeover would remove the extension, but needs a new step in the leadership transfer.

**Cost.** A leader change can keep a crashed client's locks 0.75 s longer. The takeover by a restarted server still prolongs sessions, which is part of rec5.

**Tests.** `TestTakeoverAfterLongOutageIsNotDelayed` failed before. `TestOutageOfLeaderExpiresNoSession` is unchanged, and passed 600 of 600 runs.
