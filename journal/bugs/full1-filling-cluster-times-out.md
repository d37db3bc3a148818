# full1 (open): a put into a nearly full cluster times out instead of getting `ENOSPC`

**Found by** a model that tested real processes. The fourth release has the bug too.

**Symptom.** Five storage servers of 200 MiB fill up beside 50 small overwriters, without a fault. A put of 8 MiB fails after 35 to 38 s with "cluster unavailable", and small writes take up to 17 s.
In a rerun, one server had confirmed the fragment, one had no space, and the third gave "its free space to missing copies first". Nothing is lost.

**Cause**, by reading. A shortage counts as temporary while queued deletions and compaction would end it (`isShortageTemporary`), but nothing reserves that space for a waiting put, and nothing bounds the wait.
The overwriters keep adding garbage, and take what is freed. Their missing third copies also keep extending the priority of repairs (`storeCopy`). A server answers `Overloaded` in both cases, which the client retries until its timeout.

**Test.** `TestPutDoesNotTimeOutWhileTemporaryShortageLasts` is expected to fail. It keeps the shortage temporary with a long `DeletionDelay`, and has no missing copy, so a fix must also be checked on real processes.
A simulation with one overwriter in its place showed no timeout in 8 runs, although one put waited for over 25 s.

**Attempt, dropped.** A server answered `NoSpace` once it had refused puts as `Overloaded` for 20 s without a pause of 3 s. The test passed, and so did one run on real processes, with 1 call of over 10 s instead of 70.
But overwrites of data that fills 76% of the disks then got `ENOSPC` (`TestWritersWaitForGarbageAndFailOnlyWhenLiveDataFillsDisk`), which is worse than the bug. With this change alone, that test failed in 2 of 3 runs.
The build for the real processes also had the larger reserve files of [full2's attempt](full2-truncates-exhaust-reserve-files.md).

**Left.** A fix has to give freed space to the put that has waited longest, or bound the wait of each put. As in [known37](known37-retries-keep-cluster-full.md), servers keep no state for a refused put.
