# chk5: the released client of `admin` could not approve a hold's release

**Found by** a model testing the fix of [acl9](acl9-one-person-releases-hold.md).

**Symptom.** Against new servers, `hold release` exited with 4 in a volume that `admin` does not administer. The message asked for the identity that the client had.

**Cause.** The check needs a proof of the device and the root's approval of it. The released client sends only the device's key.

**Fix.** The refusal stays, and says to upgrade the client. An unproven key or the certificate's name cannot replace the proof: a holder who is also a recorded
administrator under another name could then send another key, and count twice.

**Cost.** An upgrade step. The finder's script expects exit code 0, so it still fails, with the new message.

**Test.** `TestClusterAdministratorApprovesReleaseInOtherVolume`.
