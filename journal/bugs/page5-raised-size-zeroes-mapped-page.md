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
`TestSetAttrCanZeroPagesFromTheOldSizeUntilItIsConfirmed`. `TestKernelHasSizeOfSetAttrBeforeItsReply` covers the second part of the fix.

**The checker** now names the wrong bytes, the operations that wrote the expected and the returned ones, and the last mutations of the longest order.

## The other replies that erase cached bytes

A model had left the first two rows by reading. Another reproduced them on real mounts with a stalled thread, and found the third when it looked for the same mistake.

| Case | Before | Test |
| --- | --- | --- |
| A fault finds another client's truncate while the handler of `fallocate` waits for its page. That limits the raise, so the reply raises the size and zeroes the bytes that the other client has appended since. | A store elsewhere in the page committed the zeros. | `TestStoreBesideStalledExtension` |
| A read-only mapping caches the page that a reply to `chmod` is about to zero. The thread then waits for an earlier page before it drops that one. | Loads returned zeros. | `TestLoadBesideStalledRaiseOfSize` |
| Another client writes into a range that `PUNCH_HOLE` or `ZERO_RANGE` has committed, before the thread zeroes it in the cache. No size changes. | The mapping kept the zeros, which a store would commit. | `TestStoreBesideStalledZeroingOfRange` |

**Fix.** No ceiling limits the raise before the reply to an extension. And the mount records the range that an unapplied reply can zero (`getZeroedRange`). After another client's change, a `READ` with a byte other than
zero in that range waits until a probe has got the inode's lock, for every kind of mapping and for `sendfile`.

If the reply's thread waits for that `READ`'s page instead, the page is served for loads only, and dropped once the reply is applied.

| Failed attempt | Result |
| --- | --- |
| Refuse that `READ` after 1 s | A read-only mapping beside a loop of punches and another mount's writes into their range got `SIGBUS` within 6 s, and a punch took 4.9 s. |
| Also wait for a truncate | Its thread waits for the page of each `READ` that it has held back. `TestMappingBesideChangesOfTail` logged refusals, and took 479 s. |

**Cost.** Such a `READ` takes one more lookup and one probe, unless it is from the thread of the reply. It waits 20 ms for a thread that waits for its page, and otherwise up to 1 s. In that loop, the slowest
call took 0.4 and 2.0 s in two runs, and 0.07 s in one before. If the thread gets no CPU for 1 s per attempt, the fault gives `SIGBUS`.

**Remains (open).** Where the thread waits for the page, or the call is a truncate, a load can return the zeros until the page is dropped. They are not committed. The kernel zeroes the page as soon as the `READ`
unlocks it, so the only alternative is the refusal above. `TestFaultThatBlocksZeroingOfRange` is expected to fail in some runs.
