# recheck3: two kinds of `O_TRUNC` skipped the name check

**Found by** a model testing the fix of [trace3](trace3-truncate-beside-conditional-change.md).

**Symptom.** With `--allow-untraced`, callers outside the mount's PID namespace, and a `stat` loop on an unrelated file, a synced rewrite was lost beside 17 to 18 of 100 conditional `DELETE`s.
With `--write-back`, the rewrite was deleted or went into the moved file in 62 of 120 races.

**Cause.** All those callers have the thread ID 0, so any lookup replaced their one record. A buffered `O_TRUNC` sends no request that could check the name.

**Fix.** For the ID 0, the mount keeps one record per file.

**Still open.**

- With `--write-back`, a conditional request does not see a buffered `O_TRUNC`, and the rewrite follows the inode.
- By reasoning, callers with the ID 0 still skip the check if two of them truncate the same file at once, or if one looks up another link of it meanwhile.

| Rejected for `--write-back`, by reasoning | Why |
| --- | --- |
| Commit the `O_TRUNC` at once | Other clients would read an empty file during each rewrite, and a crash would leave it empty. |
| Check the name at the `O_TRUNC` | The conditional request can arrive at any time until the commit. |
| Check the name at the commit | The kernel can no longer repeat the `open`, so the batch could only be discarded, and a shell ignores the error of `close`. |

**Test.** `TestTruncateByPathBesideConditionalChange`, whose check with `--write-back` is expected to fail.
