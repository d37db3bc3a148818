# net5: a transfer over a slow link sometimes takes too long

**Found by** `TestTransfersCompleteOnSlowLinks`, in 2 of about 50 runs.

**Symptom.** A put at 1 Mbit/s took 154 s for 84 s of link time. One transfer at 100 Mbit/s missed the limit of 4/3 by 11 ms. Both completed.

About 75 repeats of the other slow-link tests showed one timed-out `put` ([net1](net1-renewal-behind-blocks.md)), and one refused append of 16 s (filed under known26).
All three were first marked as intermittent failures, without a cause.

**Cause.** A trace of every request showed that each run wasted much of its margin on copies, which cannot be canceled once they are queued.

- A server reported progress only on every second read, so every 262 ms at 1 Mbit/s. After 200 ms the client took its forwarder for hung, and sent two more copies of
  each fragment in flight. It concluded that its link was slow only if the original won, with a lead of 250 ms. The append of 16 s so took 25 s, and over the
  limit of 26 s in 5 of 60 runs.
- While the window opened, reads waited behind each other for longer than the hedge delay, and all of them were hedged.

The two original outliers did not recur in 84 runs, so that these copies caused them is an inference.

**Fix.** Servers report every read. Before it copies a late fragment, a distant client sends 32 KiB to a peer, and waits for as long as the copies would take at that rate
(`link_probe.go`). A moving read is not hedged while other replicas deliver at a similar rate.

| Simulated transfer | Link time | Before | After |
| --- | --- | --- | --- |
| put at 1 Mbit/s | 84 s | 103 s | 89 s |
| get at 100 Mbit/s | 5.4 s | 6.5 s | 5.7 s |

**Rejected, by reasoning.** Timing pings to the peers: a router with fair queueing does not delay them.

**Cost.** Probes add about 3 to 6% to an upload below 2 Mbit/s. A hung forwarder is noticed later by 8 times the duration of a probe, or by 2 s and twice that duration if that is less.

**Tests.** `TestTransfersCompleteOnSlowLinks` and `TestAppendOnSlowLinkKeepsItsLease` with their old limits, and `TestHungDisksOnSlowLink`.
