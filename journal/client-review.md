# A review of the client and the commit check

A reader who had not written them went through the write, read, combining and namespace paths and the commit check, looking for wrong answers,
double application, lost data and unbounded memory. [Distant combiners](distant-combiners.md) has the two liveness faults.

| Finding | Fix | Test |
| --- | --- | --- |
| An unlink applied and its reply was lost. The resend was refused for its key epoch, the keyring failed to load, and the caller got that error as a definite failure. | After any refusal that precedes the slot table, the client aborts the operation and learns its outcome. | `TestFailedKeyReloadDoesNotDenyAnAppliedChange` |
| A canceled `Pin` sent its release, but its delayed request could still take the pin, and keep truncated data for the rest of the session. | The abort precedes the release. | `TestDelayedRequestOfACanceledPinIsRefused` |
| An operation that was replaced in its slot stayed in the queue's list, outside the byte limit, for as long as a lease lasted. | It is removed. | `TestReplacedOperationsLeaveTheQueue` |
| A punched hole could overtake a queued write to its blocks any number of times. | It is redirected to the queue. | `TestCommitsThatOverlapAQueuedWriteConflict` |

The first two tests were seen to fail before their fixes. The last two were written with theirs.

Read without a finding: stale cached bases against each rule of the commit check, batches that truncate and extend, the reuse of a large write's
interior, duplicates of a combined commit, masks against pins, and the session's replacement before and after a send.

## Structure

The steps of a write were already in order, but the commit's last step was spread over `transaction.go` and `commit.go`, and three callers asked for a
file's keys only to get their reload. `attemptCommit` now calls one function per step, and `retryStaleKeys` is the reload. The queue's file held entries,
leases and the queue, and is now three. A search for duplicated lines found only import lists, and one for dead code found nothing.

`internal/client` stayed one package with about 50 source files, on the guess that a split would export more than it hides. [It was split later](client-packages.md).
