# sec4: one person released a legal hold

**Found by** a model testing members and access.

**Symptom.** An administrator of the cluster approved with her certificate, and again with a device of her member, which had another name.

**Cause.** Nothing linked a certificate's name to a member's. Also, a first approval outlived its author's revocation.

**Fix.** An approval stands for a set of names, and the second must share none. A certificate adds the member of the identity that its client names, and each
member with a device that has the certificate's name in some volume. The claimed identity needs no signature, because it only enlarges the set. A first approval
lapses if its author is no longer an administrator.

**Cost.** An approval from before feature level 2 must be repeated. Servers still cannot link names that share neither a key nor a volume.

**Test.** `TestCertificateAndDevicesOfOnePersonCountOnce`, `TestApprovalEndsWithItsAuthorsRevocation`.
