# known44, strict1 and strict2: cases that the tests had dropped

**Found by** a model reading the history of the tests.

| Commit | What it dropped | Now | Result |
| --- | --- | --- | --- |
| ddcc758 | Mounts without read leases, which are the default in a virtual machine | CI runs the mount's tests again with `-leases off` | They pass |
| ac79928 | A client that connects at a round trip of 14 ms and never has a faster call | `TestClientWithoutAFastCallIsNotDistant` | **strict1**: all 301 commits use the relay |
| 8e8f170 | One lost response on a connection that stays up | `TestCallSurvivesOneLostResponse`, `TestPutSurvivesOneLostResponse` | **strict2**: both calls fail after 30 s |

strict1 is open, and its test is marked.

**strict1.** The commit lowered the threshold for a distant client from 20 to 10 ms, and gave the test's client one fast call. The cost is load on the metadata servers
during an overload. No threshold separates distance from queueing; [a configured distance would](../scale.md). The test's client observes exactly what one at a true distance of 14 ms does, which should use the relay.
The kernel's round trip would leave out the server's queues, but not the network's, and would make every client behind a TCP proxy nearby. It was not tried.

**strict2.** The commit stopped resending on a live connection, because copies [added to an overload](../overload.md), and made the simulated network end a connection after a lost frame.
That is true of TLS, so the simulated network stays as it is. A server can still leave one request unanswered, for example in a stuck handler, so the tests lose the response there.
It is fixed: a call repeats a request once if a server that answers pings has held it for 22 s. A put does so only if another server has confirmed. 15 s was tried first, and failed
`TestLongCallIsNeitherAbandonedNorFlooded`. The cost is one more copy of such a request during an overload.

**Not restored.** fio's `splice` job, which needs known40-sendfile fixed, and the `shard` field in the comparison of requests, which follows from a random file ID.
