# doc6: a failed mutation leaves an empty file without reporting it

**Found by** a model that compared the docs with the second release's promises. `append`, `write` and `truncate --create` leave one after a refusal by a quota, an offset that is too large, or unreadable input.
They exited with 8, 2 or 1, like a mutation without an effect.

**Cause.** They open with `O_CREAT`, and then mutate. Only exit code 5 was replaced after an earlier step.

**Fix.** If the path did not exist, a failure after the open also prints that the file was created, and exits with 6. The file stays, as after a shell's `>>`.

**Rejected: a removal if the file is unchanged.** An open does not change a file. A mount that had just opened it would then write to a file without a name, and lose confirmed writes.

**Failed attempt.** f4aa087 mutated a file without a name, and linked it unless the name existed. The loser of that race repeated its mutation on the winner's file. It was undone for two reasons:

- Servers saw one mutation on two bases. By reasoning, that shows the whole blocks in an append's size, or whether a write ends on a block boundary. A leak about lengths is worse than an empty file.
- A quota counts holes, so 16 of 48 concurrent `write --offset` calls into one new file got a false "no space". The attempt therefore kept the bug in volumes with a quota.

**Cost.** A new file takes one more lookup. For it, only the message shows that no space was left. The loser of a race to create the file also exits with 6 if it then fails.

**Tests.** `TestFailedMutationReportsCreatedFile`, and `quota.txtar` on real processes. Both failed before.
