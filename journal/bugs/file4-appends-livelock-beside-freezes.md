# file4 = out4: writes by path livelock beside conditional changes

**Found by** two models testing the fixes. The fix of cli5 introduced it.

**Symptom.** While another client kept making conditional changes that freeze a file, none of 20 `append` commands finished in 40 s, and none timed out.

**Cause.** A commit names the file's freeze count, which the client learned only from a conflict. The conflict ended its lease, and after another wait in the queue the count was stale again.

**Fix.** The grant of a lease carries the count, if no freeze is in progress, and the client checks its path under the lease. So only a freeze during that check and the upload conflicts.

Combining these appends made the first script pass, because a round of the queue on loopback became shorter than the interval between freezes. A second reproduction added 20 ms.

My first version changed nothing, because the handler copies a grant field by field when it adds relayed blocks.

**Second fix.** A client whose check and upload always took longer than the interval between freezes still repeated for ever. Now the conflict does not end the lease. Its holder checks the path
and sends the same commit again, without an upload, and the leader delays new freezes of the file until the lease ends (`freeze_delay.go`). It does that too once a frozen file has refused
the holder for 1 s, because several clients' freezes can overlap without a gap. Safety still rests on the count alone.

The first version exempted requests with `release`, as the delay for reserved locks does, and so delayed nothing: the client sets that flag on a freeze. The leader now exempts a session that already has a freeze.

**Measured.** With real processes at 20 ms, beside a loop of conditional renames, 0 of 20 `append` commands finished in 30 s before, and all in 4.5 s after.

**Cost.** A conditional change waits for about two round trips of a writer, and at most 2 s and 16 of them, or 8 s.

**Tests.** `TestAppendsByPathFinishBesideFreezes`, `TestAppendsByPathFinishBesideFrequentFreezes` and `TestLargeAppendByPathFinishesBesideOverlappingFreezes`.
