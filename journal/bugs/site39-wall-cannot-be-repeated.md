# site39: a failback demanded a wall that `member deny` refused

Found by a model testing the fix of [site20](site20-failback-undoes-disabling.md), which caused it.

- **Symptom:** a member was invited and walled off after the last round. The new primary did not know the name, so only an approval of that person got the failback past its check.
- **Fix:** `member deny` accepts a name with an open invitation, and the refusal says to invite it. Accepting any name would let a misspelt wall succeed, and dropping the wall would be site20 again.
- **Cost:** one more command.
- **Test:** `TestWallAgainstUnmirroredMemberCanBeRepeated`.
