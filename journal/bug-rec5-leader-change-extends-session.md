# rec5: leader changes extend a dead client's session

**Found by** a model checking recorded histories.

**Symptom.** A client crashes with a lock or a frozen log, and the cluster group's leader restarts 10 s later. Appends and the lock wait 37 s instead of 15.

**Cause.** Renewals were only in the leader's memory, so each leader gave every session a full timeout. One restart makes two leaders.

**Fix.** From feature level 2 on, the leader replicates once a second how long each session has been silent, if that is 5 s or more. The next leader continues from there.
The renewal of a listed session is answered only after the list without it has committed, because the client counts a full timeout from that renewal.
Time without a leader still does not count, and each leader leaves every session 5 s, so that a client that was waiting for the group can reach it.

**Rejected, reasoned only.** A log entry per renewal is 3,000 entries a second for 9,000 clients. Continuing without the 5 s would end the session of a client that had tried to renew in time.

**Cost.** One entry a second while any session is silent, and one commit for a late renewal. A leader change can still add its election and 5 s, and leaders that each last under 5 s end no session.

**Tests.** `TestLeaderChangesDoNotRestartSessionTimeout` failed before. `TestLateRenewalOutlastsLeaderChange` and `TestRenewalBegunDuringOutageSucceeds` guard live clients.
The case `leader` of `TestOutageOfLeaderExpiresNoSession` required the bug: a session had to survive 22 s of silence, although a leader served for all but one election.
Its silence is now 16 s.
