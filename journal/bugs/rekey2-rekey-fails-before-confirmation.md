# rekey2: a rekey failed after every `force-rejoin`

**Found by** a model that reran the script of raft2. A regression of the fix of [audit2-names](audit2-names-keep-old-key.md), which no release has.

**Symptom.** Before `backup confirm`, the administrator's `volume rekey` failed with "this device is not a member of volume".

**Cause.** The rekey asks whether the file audit has any name under an old key. Servers required a device with a role for that, and none has one until the members are confirmed.

**Fix.** That count needs no device's proof. If the audit does have such names, the rekey still fails at its end, and now names `backup confirm`: a device whose revocation may be lost must not rewrite the audit.

**Cost.** The confirmation starts another key epoch, so a rekey has to follow it in any case.

**Test.** `TestRekeyBeforeConfirmation`.
