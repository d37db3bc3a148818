# term2: a revocation made another member's slow upload fail

**Found by** a model checking histories. An `append` of 2 MiB at 5 Mbit/s exited with 5 after sending 25 MiB, because another member was revoked meanwhile.

**Cause.** A put ended only if two servers' refusals were current at the same moment. It resent a refused request 1 s after sending it, which on a slow link is at once, and that cleared the refusal.

**Fix.** A refusal counts until its server answers again, and a fragment with a stale key epoch is not resent. The first part also covers `NoSpace` and the other lasting refusals.

**Wrong guess.** The first test allowed the time of two uploads. In the simulation the write is sealed three times, so the test now counts repeated fragments.

**Test.** `TestSlowUploadSurvivesRevocationOfAnotherMember` failed before. The reproduction script now succeeds after 21 s and 12 MiB.
