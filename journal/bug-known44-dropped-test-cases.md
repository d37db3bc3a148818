# known44, strict1 and strict2: cases that the tests had dropped

**Found by** a model reading the history of the tests.

| Commit | What it dropped | Now | Result |
| --- | --- | --- | --- |
| ddcc758 | Mounts without read leases, which are the default in a virtual machine | CI runs the mount's tests again with `-leases off` | They pass |
| ac79928 | A client that connects at a round trip of 14 ms and never has a faster call | `TestClientWithoutAFastCallIsNotDistant` | **strict1**: all 301 commits use the relay |
| 8e8f170 | One lost response on a connection that stays up | `TestCallSurvivesOneLostResponse`, `TestPutSurvivesOneLostResponse` | **strict2**: both calls fail after 30 s |

Both bugs are open, and their tests are marked.

**strict1.** The commit lowered the threshold for a distant client from 20 to 10 ms, and gave the test's client one fast call. The cost is load on the metadata servers
during an overload. No threshold separates distance from queueing; [a configured distance would](scale.md).

**strict2.** The commit stopped resending on a live connection, because copies [added to an overload](overload.md), and made the simulated network end a connection after a lost frame.
That is true of TLS, so the simulated network stays as it is. A server can still leave one request unanswered, for example in a stuck handler, so the tests lose the response there.

**Not restored.** fio's `splice` job, which needs known40-sendfile fixed, and the `shard` field in the comparison of requests, which follows from a random file ID.
