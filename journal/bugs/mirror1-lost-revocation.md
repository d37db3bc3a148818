# mirror1: a lost revocation could not be repeated in time

**Found by** an independent run of promotions and failbacks.

**Symptom.** After an unplanned promotion, the cluster's confirmation admitted all members of a volume at once. Its administrator could do nothing earlier, so a person whose revocation or wall was lost read again.
Until that administrator confirmed too, devices that had seen the lost key got "keyring was rolled back".

| Option | Assessment |
| --- | --- |
| Let a volume's administrators start epochs before the cluster's confirmation | The leak stays whenever the operator is faster. And an administrator whose revocation was lost could remove the others, or stage false grants, before anyone could disable it. |
| Let devices read under a rolled-back keyring if the cluster's administrator has signed the promotion | It needs a read-only mode in every client, and a server could replay the statement for later volumes. |
| Admit the members only after the volume's own administrator | Chosen. Nobody reads before the person who knows the lost changes has spoken, and every member then finds the record that explains the rollback. |

**Fix.** An unplanned promotion marks each volume and group. After the cluster's confirmation a marked one admits only its administrators, until one signs a record with the promotion's site epoch, as `mirror confirm --yes` does.
The price is that reads wait for that too, and not only writes. A device from `blindfs recover` confirms everything with one command.

A gate refused a request from a cached role that was too low, although a group can raise a role without an entry of the access log. That now counts as a cache miss.

**Tests.** `TestGroupRaisesCachedRole`, and `TestVolumeAdministratorRevokesBeforeMembersAreAdmitted`, which replaces a test that expected the first option.

**Open.** An administrator whose own revocation was lost can confirm the volume. `TestVolumeAdministratorWhoseRevocationWasLostCannotConfirm` is expected to fail.

## No rule in the standby closes that

Let A and B administer a volume, and let the primary be lost in one of two histories. In the first, A has just revoked B, and the mirror has not copied it. In the second, nothing has changed, and A's device was lost with the site. The standby's
disks and B's device are equal in both, and A sends nothing before B confirms. So a rule either admits B in both, or keeps the volume closed in both until A or the recovery identity appears. Waiting for every administrator would make each
promotion depend on all of them, including the offline recovery identity's holder, for every volume. Only a mirror that copies a revocation before it is acknowledged tells the two apart, and then no revocation succeeds while the standby is down.

**Attempt.** A build let only the device that created the volume end its review. The open test then passed, but the revoked administrator still listed the volume and revoked that device, because administrators
must be admitted to repeat their revocations. `TestVolumeAdministratorRevokesBeforeMembersAreAdmitted` failed: an honest second administrator could no longer open the volume. It was dropped.
