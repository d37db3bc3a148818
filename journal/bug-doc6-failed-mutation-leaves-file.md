# doc6: a failed mutation leaves an empty file (open)

**Found by** a model that compared the docs with the second release's promises. `append`, `write` and `truncate --create` leave one after a refusal by a quota, an offset that is too large, or unreadable input.

**Cause.** They open with `O_CREAT`, and then mutate. Removing the file after a failure is unsafe, because another client can have it open.

**Failed attempt.** f4aa087 mutated a file without a name, and linked it unless the name existed. The loser of that race repeated its mutation on the winner's file. It was undone for two reasons:

- Servers saw one mutation on two bases. By reasoning, that shows the whole blocks in an append's size, or whether a write ends on a block boundary. A leak about lengths is worse than an empty file.
- A quota counts holes, so 16 of 48 concurrent `write --offset` calls into one new file got a false "no space". The attempt therefore kept the bug in volumes with a quota.

A fix needs the creators of one name to exclude each other before they upload.
