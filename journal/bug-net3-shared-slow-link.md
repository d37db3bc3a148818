# net3 (open): processes that share a slow link fail

**Found by** a model testing the fixes for slow links.

**Symptom.** Ten `put` commands of 1.1 MB on a 2 Mbit/s uplink sent six times their data, and up to eight failed with "server was silent for 3.2s".

**Cause.** Each new process copies its first fragment to all three servers. Of the 30 connections, some get no turn for 3 s (`failureTicks`), so their
client closes them and sends the fragment again.

**Not fixed.** No fix was tried. Keeping a silent connection longer also delays the reconnection after a change of network, so it needs the fault tests.

**Test.** `TestClientsThatShareSlowLinkAllSucceed`, marked as a known bug.
