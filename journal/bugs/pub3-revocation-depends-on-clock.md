# pub3, pub9, pub7: revocation and renewal depend on the caller's clock

**Found by** a model reading public bug reports of other systems.

**Symptom.** `revoke-server` reported success and missed a certificate that was issued under a clock 2 h ahead (pub3). With a clock far ahead, it banned the name
until that date (pub9). `cluster renew` with such a clock replaced the caller's certificate by one that nobody accepts (pub7).

**Cause.** A revocation was a time, compared with the certificate's `NotBefore`. Renewal installed the caller's certificate whatever the servers had answered.

**Fix.** A server's certificate names the newest revocation of that server that preceded it, and each revocation's value exceeds the last. So a revocation covers exactly
the certificates that were issued before it. The signed record is unchanged, and earlier releases still read it as a time. The caller's certificate is renewed only
after a server has accepted its own.

A new signed record was rejected: released servers refuse unknown fields, so nothing could be revoked during an upgrade.

**Certificates of the first two releases** name no revocation, and are compared by time. So a revocation is now dated 100 years ahead, which covers them all.
Those releases no longer run beside this one. `TestRevocationCoversEarlierReleasesCertificateFromTheFuture` failed before.

**Cost.** `revoke-server` asks the metadata servers once more, which takes 5 s if one hangs.

**Tests.** `TestRevocationIgnoresClocks`, `TestRevocationCoversCertificateOfEarlierRelease`, `TestRenewalWithFutureClockKeepsOwnCertificate`.

**Refuted.** A certificate's dates come from its issuer's clock (`createCertificate`), which was suspected of letting one wrong clock end another node's access. A node installs
a renewal only if it is valid by its own clock and expires later than its present certificate. `TestCertificateOfIssuerWithWrongClockReplacesNoValidOne`.
