# known43 and strict3: `chaos` excused more than the kernel causes

**Found by** a model reading the project's checks.

| Excuse | Was | Is |
| --- | --- | --- |
| Zeros from `sendfile` beside a truncate | Any mount's truncate. All later bytes were dropped, which left 100 of 12,288 in one case. An aligned length masked a whole page. | The same mount's truncate, and only the tail of its page. Later bytes are checked as another read. |
| A failed `pread` beside a refused store | Any error, on any mount | `EIO`, on the mount whose store got `EIO` |
| `EINTR` from a write | On any mount | Only if the mount may not trace the caller |
| `EINVAL` from `sendfile` | Nothing was read | A recorded `pread` of the same descriptor follows |

**Result.** Eight runs (seeds 1-8, 3 metadata and 4 storage servers, 4 SDK clients, 60 s) passed. They had 33,802 successful `sendfile` calls and 21,003 reads after a refusal.

That did not show the first excuse to be needless. A loop of `sendfile` on a mount in its own PID namespace, while another mount appended and truncated, got zeros in 6 of 9,766 copies.
This is **strict3**, and it is open. Such a mount cannot read the caller's mappings, so it lets `sendfile` use the page cache. The likely cause is that of known4: the kernel zeroes a page's tail when the size falls.

`chaos` reports those zeros as a violation of their own, and still checks the copy's other bytes. `TestRacingClientProcessesAreLinearizableUnderFaults` marks that violation, on the
mount that may not trace and no other.

**Tests.** `TestOnlyZerosOfAnOverlappingTruncateAreMasked` replaces `TestOnlyZerosOfAnOverlappingTruncateAreTrimmed` and keeps its cases. `TestOnlyIOErrorsOnTheMountOfARefusedStoreAreExcused`.
`TestUnrefusedSendfileReturnsNoZerosDuringTruncates` shows strict3 in some runs.

**Not changed.** The number of writers and of kills, stores of one byte, and the lack of damaged blocks.
