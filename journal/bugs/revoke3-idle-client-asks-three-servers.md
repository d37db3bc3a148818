# revoke3: an idle client asked only three servers for revocations

**Found by** a model reviewing the known bugs.

**Symptom.** If three revoked metadata servers withheld their revocations, an idle client could miss them for longer than the promised minute.

**Cause.** It stopped after three answers, to save handshakes.

**Fix.** It asks every server, as an active client does, and still closes the extra connections.

**Cost.** Each metadata server gets one resumed handshake per idle device and minute. For 60,000 devices and 5 servers that computes to 800 a second instead of 400, and never to more than 1,000. With 3 servers nothing changes. It was not measured.

**Test.** `TestIdleClientLearnsOfRevocationWithinMinute` now has seven servers, of which one knows each of six revocations.
