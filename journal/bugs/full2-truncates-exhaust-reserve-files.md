# full2 (open): truncates use up the reserve files of a full disk

**Found by** a model that tested real processes on loop-mounted file systems. The fourth release has the bug too.

**Symptom.** After another program had filled the file systems of three storage servers, 125 truncates succeeded. All later ones got `ENOSPC` for the 70 s that were tried, even that of a 30 MiB file to 0.
A removal ended that within 15 s. Nothing is lost.

**Cause.** Each truncate stores an edge block in the reserve files, which hold 1/64 of the live data, and at least 256 KiB (`getReserveFileTarget`). The superseded blocks are spread over many segments.
Compaction skips a segment whose live blocks exceed three quarters of what is left of those files, so it frees none of them.

**Test.** `TestTruncatesContinueWhileAnotherProgramKeepsDiskFull` is expected to fail: 70 of its 200 truncates succeed.

**Attempt, dropped.** The reserve files always had their maximum, an eighth of the reserve. The test passed, but on real processes the 543rd truncate and the later ones got `ENOSPC`, so the limit only moved.
The space also broke the bound on disk use (`TestDiskUseConvergesAfterOverwrites`: 25 MB, expected under 12.4 MB), and raised the write amplification to 4.6 (`TestDiskUseStaysBoundedUnderSteadyOverwrites`: under 4).
`TestCompactionLeavesLastSpaceToTruncates` failed too.

**Left.** A fix probably has to withhold one segment from truncates, so that compaction can always copy a victim. That was not tried.
