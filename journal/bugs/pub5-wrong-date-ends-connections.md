# pub5, pub4, pub6: a wrong date stops a node

**Found by** a model reading public bug reports of other systems.

**Symptom.** A leader whose clock left its certificates' dates kept leading and refused every new client (pub5). A mount with such a clock failed with `EACCES` and dropped
buffered writes (pub4). A server that started before its clock was set exited with 2, which is never restarted (pub6).

**Cause.** TLS checked dates against the wall clock, and every refusal was final.

**Fix.** A running node checks dates against its start time plus its uptime whenever the wall clock is behind that, or past its own certificate's expiry. A certificate outside its
dates is `Unavailable` on both sides, and one that is not yet valid exits with 5. The units start after `time-sync.target`.

Giving up leadership was the suggested fix. It would have left storage servers and mounts as they were.

**Cost.** A client whose certificate expires while it runs gets `Unavailable` after its timeout, with the cause, instead of `PermissionDenied` at once.

**Tests.** `TestVerificationClockIgnoresJumps`, `TestWrongClockOfEitherSideIsUnavailable`, `TestCertificateFromTheFutureIsTemporaryError`.
