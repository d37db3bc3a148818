# renew1 (open): a modified writer's renewal locks the members out

**Found by** the model that designed [renewals](../people-and-groups.md).

**Symptom.** After a disabling, a writer stages grants that hold no key. The servers start the epoch, and every member gets "corrupt" until `volume repair-keyring`.

**Cause.** A grant is encrypted to its device, so only that device, or someone with the new key and the grant's randomness, can check it.

**Why it stays.** Until the epoch starts, the servers and the renewer are the only parties that must be online. To servers, a true grant and a grant of another key are indistinguishable: that is the cipher's confidentiality. So they accept both or neither,
unless one of these is added. The last was tried.

| Option | Assessment |
| --- | --- |
| A zero-knowledge proof that each grant holds the committed key | It would be new cryptography over ML-KEM, for up to 30,000 grants. |
| A second member checks deterministic grants before the epoch starts | After each disabling, a volume would refuse all writes until two writers are online, and one with a single writer until an administrator is. |
| An administrator's client repairs by itself | The writer can give true grants to colleagues and a false one to the administrator. The repair would then erase their acknowledged writes unasked. |

**The attempt.** On the simulated cluster, the administrator's client ran the repair whenever it found the keyring corrupt.

| The renewer's false grants | Result |
| --- | --- |
| For everyone | The colleague was still refused until the administrator connected, and could open the volume after that. So the marked test, which has no such step, would still fail. |
| Only for the administrators | The colleague opened the volume and saved a file. After the repair, that acknowledged file was unreadable. |

It turns a lockout into a loss that nobody has agreed to, so it was dropped.

A writer can already overwrite every file, and the repair loses nothing from before the renewal.

**Test.** `TestFalseRenewalLocksNobodyOut` is expected to fail.
