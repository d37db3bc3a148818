# page5: the writeback of a mapped page erases another client's write

**Found by** CI, in `TestRacingClientProcessesAreLinearizableUnderFaults`, and diagnosed by a model. The code is older than 1509c7b3.

**Symptom.** A `pread` had the right length and wrong bytes. A metadata server had just been killed, so the first suspects were the overlapping Raft rounds, the predictions and the early term of a combiner.
All were wrong guesses. A load with more mapped stores failed in 1 of about 20 runs of 60 s, without any fault. One mount's store and `msync` succeeded, the stored byte was lost,
and 69 bytes of another mount's acknowledged `pwrite` were zeros in the cluster. CI's history was not kept, so it is an inference that it had the same cause.

**Cause.** The mount assumed that a reply to `SETATTR` zeroes a cached page only past the size in the reply. A minimal daemon showed that Linux 7.3 also zeroes it from its *old* size on.

| The kernel's size rises by | Cached bytes past the old size |
| --- | --- |
| A notification, a reply to `GETATTR`, a direct write, `copy_file_range` | Kept |
| An extending truncate, or `fallocate` | Zeroed. The truncate waits for the page's lock before it sets the size. |
| Another reply to `SETATTR` | Zeroed. The thread sets the size first, and then waits for the page's lock. |

1. A fault was refused for the kernel's outdated size, which started the mount's own `chown` to correct that.
2. Its handler raises the size by a notification, so that the reply changes nothing. But the raise was limited to the size that a newer `READ` had fetched, and the reply was not. So the reply raised the size.
3. The fault's next `READ` held the page's lock, probed the new size, and was answered.
4. The program stored, the `chown` zeroed the page from the old size on, and the writeback committed those zeros as stores.

**Fix.**

- Until a reply to `SETATTR` is known to be applied, the lowest size that it can have met counts as the kernel's size under [rules 2 and 4](../mapping-rules.md) (`getStableSize`). This alone prevents the loss.
- The handler raises the size to exactly that of its reply. That spares the fault the wait, and loads the zeros.

| Build, under that load | Replies to `SETATTR` that may have raised the size of a file with cached pages |
| --- | --- |
| Before | 52 of 9,752 |
| Repeat the raise if a `READ` has raised its limit (failed attempt) | 22 of 5,796 |
| Also raise without the limit if the reply ignores it | 0 of 3,352 |

| Considered | Why not |
| --- | --- |
| Refuse the zeros at the writeback | The kernel removes whole added pages without one. And the mount learns late that a `ftruncate` has ended, so a counter in the added bytes could not be cleared. |
| Apply the rule without a foreign change too | The wait needs the inode's lock, so a `write` from a mapping of the file that it has just extended would fail. |

**Cost.** After another client's change, the first fault past the size from before a `chmod` or `ftruncate` waits for a probe. If that call is waiting for the page, the fault takes 1 s per attempt, and can get `SIGBUS`.

**Tests.** `TestStoreBesideStalledRaiseOfSize` stalls the thread of `fchmod` at step 3. Without the fix, 5 of 6 cases had zeros in the file after a successful `msync`.
`TestSetAttrCanZeroPagesFromTheOldSizeUntilItIsConfirmed`. The second part of the fix has only the counts above.

**Left, by reading.** A read-only mapping can load those zeros until the same thread drops the page. A `READ` can limit the raise before the reply to `fallocate` too. That would take
another client's truncate and then its extension, each followed by a fault, during that call.

**The checker** now names the wrong bytes, the operations that wrote the expected and the returned ones, and the last mutations of the longest order.
