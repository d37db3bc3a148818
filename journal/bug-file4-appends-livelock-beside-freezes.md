# file4 = out4: writes by path livelock beside conditional changes

**Found by** two models testing the fixes. The fix of cli5 introduced it.

**Symptom.** While another client kept making conditional changes that freeze a file, none of 20 `append` commands finished in 40 s, and none timed out.

**Cause.** A commit names the file's freeze count, which the client learned only from a conflict. The conflict ended its lease, and after another wait in the queue the count was stale again.

**Fix.** The grant of a lease carries the count, if no freeze is in progress, and the client checks its path under the lease. So only a freeze during that check and the upload conflicts.

Combining these appends made the first script pass, because a round of the queue on loopback became shorter than the interval between freezes. The second finder added 20 ms.

**What remains.** A client whose check and upload always take longer than the interval between freezes still repeats without a timeout. The second finder's script
still fails: 19 of its 20 appends finished, in 34 s. `TestAppendsByPathFinishBesideFrequentFreezes` shows this as out4.

My first version changed nothing, because the handler copies a grant field by field when it adds relayed blocks.

**Test.** `TestAppendsByPathFinishBesideFreezes`.
