# lead6: revoking a device left its pending join

**Found by** a model following up earlier findings.

**Symptom.** After `member revoke --device laptop --all-volumes`, an approval in another volume admitted that laptop.

**Cause.** Invitations were cancelled only without `--device`.

**Fix.** The invitations that the device has redeemed are cancelled, by its key. Invitations that do not verify at that moment are included, because their
signer can be promoted again.

**Cost.** Below feature level 2, all of the member's invitations to that volume are cancelled.

**Test.** `TestDeviceRevocationCancelsOnlyItsJoin`.
