# Tunnels between metadata servers

## Problem

Every server must follow the cluster group's leader, and a learner must reach its own. With a broken or slow link, leaders were moved until that held, by two background checks and a
forwarded survey. Seven known issues remained, and each fix was another rule.

## Options

| Option | Result |
|-|-|
| Elect only servers that are connected to a quorum | Not built. In order1, term5 and vote1 each group has such a leader. |
| **A byte stream through a third server, with TLS from end to end** | Chosen second. It is a connection of its own on both links, so TCP controls its flow. The caller reads it with the goroutine that systems without epoll use. |
| Forward every call in the pool, in the envelope that clients already use | Chosen first, on the wrong guess that the TLS adds nothing. The proxy [could call as any server](bugs/tunnel1-proxy-names-the-caller.md). |

Routes come from probes over the whole path, four times a second, and through proxies only while the direct one takes over 200 ms. A table of the peers' own measurements would be up to one
interval old, and would route to a dead server through a third. A tunnel has one proxy. A server of the third release can be a target, but no proxy.

The first version left clients' forwarded requests out of the tunnels. A server then followed a leader to which it could not forward, and seed 8 of the lasting faults had calls of 9 to 27 s
instead of 3 to 6 s.

Raft's clock is slowed so that an election timeout covers three round trips to the nearest quorum. The pool's estimate grows by a quarter per ping, so the probes supply the round trip.

On real processes under `mixed` at 2,000 mutations/s, a link that dropped every packet for 10 s got its tunnels, of the first design, after 0.8 and 0.9 s. The longest call took 138 ms.

## Known issues

Each test passed in 10 of 10 runs. Kind 1 is fixed.

| ID | Kind | Remedy | Test |
|-|-|-|-|
| order1 | 1 | Tunnel | `TestShardWorksIfNoVoterOfClusterGroupReachesItsMajority` |
| term5 | 1 | Tunnel | `TestServerOnEmptyDiskGainsVoteBehindBrokenLink` |
| survey1 | 1 | Tunnel and time scale | `TestServerRegainsVoteBehindBrokenLinkBesideSlowLink` |
| vote1 | 1 | Tunnel | `TestShardWorksBehindSlowLinksAfterProxyRestarts`, `TestShardWorksBehindSlowLinksOfBusyClusterGroup` |
| seed20100 | 1 | Tunnel and time scale | `TestCallsDoNotStallBesideTwoFaultyLinks` |
| survey4 | 1 | Time scale | `TestQuorumWithLongRoundTripKeepsLeader` |
| barrier1 | 1 | A barrier may take 2 minutes | `TestServerRegainsVoteBesideVerySlowDisk` |
| order3 | Open | A failover takes several syncs in a row, which no timeout shortens | `TestElectionWaitsForVoterWithVerySlowDisk` fails in 10 of 10 runs |

Two tests asserted that a leader moves, which it no longer has to. `TestRestartBehindBrokenLinkMovesNoLeader` asserts that the term stays, and `TestAbortedTransferIsRepeated` loses the
messages of a transfer for rank.
