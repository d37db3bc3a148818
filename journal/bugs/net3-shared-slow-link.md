# net3 (partly fixed): processes that share a slow link fail

**Found by** a model testing the fixes for slow links.

**Symptom.** Ten `put` commands of 1.1 MB on a 2 Mbit/s uplink sent six times their data, and up to eight failed with "server was silent for 3.2s".

**Cause.** Each new process copies its first fragment to all three servers. Of the 30 connections, some get no turn for 3 s (`failureTicks`), so their
client closes them and sends the fragment again.

**Wrong guess.** The [fix of net5](net5-slow-transfer-exceeds-link-time.md) made the simulated test pass, but with real processes 9 of 10 commands still failed. The simulated
link has no handshakes and loses no packets. A trace showed four more causes:

| Cause | Fix |
| --- | --- |
| The receipt keys took over 1 s, so the client sent three copies. | A distant client waits up to 10 s for two keys, for any put above 32 KiB. |
| TCP paused a connection for over 3 s, and the client closed it. | A connection with a slow or large transfer may be silent for 10 s. |
| A write blocked for 30 s although bytes moved, because the kernel unblocks it only once much of its buffer is free. | The server's reports of progress postpone that timeout. |
| After a failed connection, or if all servers seemed slow, the client sent three copies. | It uses a forwarder again, up to three times. |

**Measured.** Ten commands behind a real link of 2 Mbit/s and 40 ms, whose data needs 44 s, one run each:

| The link's queue | Before | After |
| --- | --- | --- |
| 0.1 s | not run | none failed, 78 s |
| 0.3 s | 8 failed, 248 s | none failed, 57 s |
| 2 s | 10 failed, 339 s | none failed, 64 s |

**Cost.** A laptop that changes its network during a large transfer reconnects after 10 s instead of 3 s.

**Left.** Of 20 commands on that link, 10 failed in 418 s. Connections then pause for over 10 s, and their replacements add handshakes and copies. `TestManyClientsThatShareSlowLinkAllSucceed` shows it as a known bug.

**Tests.** `TestClientsThatShareSlowLinkAllSucceed`, `TestPauseOfSlowLinkDoesNotMultiplyTheUpload` and `TestWriteTimesOutOnlyOnceThePeerStopsReceiving`.
