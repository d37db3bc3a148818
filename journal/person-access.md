# Checking that each device has its person's access

**Problem.** Commands name people, but roles and grants belong to devices. Five bugs (acl5, acl6, acl16, acl17, rst4) left a device with more or less than its person had, while
the command exited with 0.

| Option | Why not, or result |
| --- | --- |
| People as principals, with grants derived by a reconciliation | It changes the keyring's format, and a server holds no key with which to grant. |
| The client compares listings | A group's administrator may not list another person's volumes, and a sync would fetch 30,000 people. |
| **One query, `FindAccessGaps`, at the end of each command** | Chosen. `person approve`, `group add`, `group remove`, `group sync` and `member grant --person` fail and name what it finds. |

A gap is an enabled device with a lower role than another of its person, or with a role and no grant. The query visits only direct approvals and expanded groups, because every
other volume follows from the groups. A sync asks once for each group, where it asked once for each device of each group.

A sync repairs a missing key. It does not add a device that its person's other devices exceed, because `member revoke --device` leaves the same state as an interrupted `person approve`.
It names the device, and fails after its other changes. So does a person who was enrolled again, who used to stop the removals too.

`member grant --group` needs no query: the servers refuse an epoch that leaves a device of an expanded group without the key. `member set-role` fails if a group gives a higher role.
