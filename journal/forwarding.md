# A leader that only clients cannot reach

## The problem

Raft replaces a leader that its peers cannot reach. One that only clients cannot reach stays. On separate machines, such a partition of 8 s
stalled a call for 9.3 s ([the promise check](promise-check.md)). The other servers kept redirecting to an address that did not answer.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Clients ask for another leader | Two clients that are cut off from different servers would move it back and forth, and any member could cause elections. |
| Raft's own proposal forwarding | It covers log entries only. Combining queues, session renewals and heartbeats are in the leader's memory. |
| A follower tunnels the TLS connection | It needs no trust in the follower. But each client needs a new handshake at the moment when all switch, and the tunnel needs flow control. |
| A follower forwards each request with the caller's identity | **Chosen.** It keeps no state. The leader trusts the follower's statement of the identity, as it trusts its votes. |

## The design

A client that is redirected to a server that it finds unresponsive sends the request back to the redirecting server, in an envelope. That
proxy adds the identity from the client's certificate, and does not decode the request. The leader admits it through the same code as a direct
request, so roles, element limits, the caller's memory share and the access policy all apply. Storage servers use the same path.

- The forwarded copy is extra. It does not count as a copy in flight, so the search for a new leader goes on.
- An overloaded leader also looks unresponsive, and more copies are what made [failover collapse](overload.md). So a call forwards at most once per
  300 ms, and a proxy refuses while the leader is silent towards it too. This was not measured with thousands of clients.
- Proxies use their own connections, so that clients cannot queue in front of Raft messages.
- The first draft let an envelope contain another, so that one request could have made thousands of hops. I found that by rereading it.
- A server of the first release answers that it has no such method. The client treats that as a transient error, so no feature level is needed.
- The client does not remember the proxy. Each call costs a redirect and a hop: three round trips instead of one, until the link returns.

## Results

In the simulation, three clients append to one log and create files through a partition that outlasts the session timeout. The times are for one append and one create.

| Cut off from one metadata server | Longest time, in 15 runs each |
| --- | --- |
| One client, or all | 0.76 s, most of it the wait for a ping |
| All storage servers, with forwarding alone | 2.1 s, recurring |
| All storage servers, with the relay failing at once | 1.03 s, at the start only |

I had added the storage case only to test heartbeats. It showed a second fault: each combiner in turn waited for the relay's timeout, and tried
the relay again 5 s later. After a failure, the relay now first checks that a quorum of the storage servers is responsive.

With real processes, a routing rule made the leader of the cluster group unreachable for one user. The released `put` failed after its timeout of 5 s,
and the new one took 0.07 s.

## The failover test

`TestFailoverAddsLittleToElection` cuts the client off from the leader, elects another after 1.2 s, and expected the second call after the fault
to take one round trip, 2 ms. With forwarding it took 6 ms. The first response was to cut the followers off too, which dropped the case without
explaining it. It looked as if a client kept using its proxy after a failover.

It does not. The test assumed that the first call lasts until the election. That call is now forwarded and returns after 706 ms, so the second one
also precedes the election, and 6 ms is its redirect and hop. The test has both kinds of partition now. For the original ones it expects exactly 6 ms
before the election, and keeps the original limits after it: an answer within 600 ms, under 30 requests in all, and then exactly 2 ms.

## Seed 106507

The first reader [blamed the test](promise-check.md#seed-106507), because a delayed frame held back a connection's reset after the network had healed.
As the second reader I disagree. For 1.7 s, one client's connection to the leader was silent while a quorum and every other link worked. TCP's
retransmission backoff does the same after a real partition. So it is the fault above, and the progress check was right to fail. It is unchanged.

The seed replayed about once in 1,000 runs, so passing replays would prove little. `TestCallProceedsBeforeResetArrives` forces the order instead.
With forwarding disabled it fails with the seed's error, "meta1 does not lead group".
Seeds 106,300 to 106,699 pass with forwarding.
