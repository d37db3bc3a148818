# rekey3: a rekey beside a stopped mirror hid damage, and exits with 6

**Found by** a model testing the rekey of audited names; the hidden damage by reading, and then in a test.

**Symptom.** The refusal to reseal the audit's names replaced the report of a lost block. With three metadata servers, it is also reported as an unknown outcome.

**Cause.** `runPass` returned that refusal before the deferred damage. By reading, the client hedges the call during the server's wait of 10 s, so the refusal arrives while other copies are unresolved.

**Fix.** `runPass` returns both errors, so damage decides the exit code. No cost. The unknown outcome is open, and no fix was tried: the command fails, names the cause, and is safe to repeat, which also runs the final pass.

**Tests.** `TestRekeyBesideStoppedMirrorReportsDamage`. `TestRekeyBesideStoppedMirrorFailsDefinitely` is expected to fail.
