# sec5, sec9, sec10: `join` mishandled existing files

**Found by** a model testing members and access.

**Symptom.** `--passphrase` left an existing identity in clear (sec5), an expired certificate stayed (sec9), and a renamed configuration lost its certificates
(sec10).

**Cause.** `join` took whatever existed either as complete or as its own leftover.

**Fix.** It protects an existing identity, replaces a member's invalid certificate, and refuses a key directory with another authority or an administrator's
certificate. Also, when root replaces an identity or certificate, the file keeps its owner.

**Cost.** None.

**Test.** `join.txtar`, `TestWriteByRootKeepsOwner`.
