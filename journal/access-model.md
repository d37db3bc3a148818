# A model of access

**Problem.** Most bugs of access came from a sequence of commands that no test had tried, such as a wall, then a new laptop, then a move between groups.

`TestRandomCommandsMatchModel` runs random commands on a simulated cluster with two volumes and two groups. They enrol people, add and disable devices, invite guests, change and sync groups, grant, revoke, put up walls, rekey, and place and release
holds. `admin` and one enrolled person connect with administrators' certificates. One actor in eight is any device, even a disabled one. Half of the permitted commands are cancelled at a random request, meet the crash of a metadata server, or are repeated.

| After each command | Check |
| --- | --- |
| Roles | Every device reads, writes and lists the members of every volume, through a new open and an earlier one. After a cancellation, its role is between the old and the new one. |
| Result | The command succeeds, fails without effect, or fails and names the remaining access, as the model says. |
| Locks | A lock of the command's subject, and one of a random device, exist exactly if their holder still has a role. |
| Keys | No grant on a disk gives the key of the last write to a device without a role, even through a group's keys. |
| Holds | A held snapshot can be deleted exactly after the approvals of two people. |

The seed determines the commands and faults, but not the keys or the order of goroutines. CI runs 3 seeds of 40 commands; `-seeds`, `-first-seed` and `-commands` run more.

About 190 seeds of 50 to 70 commands have run outside CI, 45 of them after the last fix. It found [model1](bugs/model1-sync-ends-locks-of-moved-person.md) and [model2](bugs/model2-role-change-fails-at-failover.md).

**A wrong check.** The first version counted every grant that a server had received. It failed for a `group add` by a walled administrator, which the handler refuses before the log.

**Not covered.** Concurrent commands, other commands between an interruption and its repetition, backups, the mirror, and `revoke-admin`.
