# One peer state machine and one call driver

**Problem.** Each fix for an overload, a hung disk or a slow link had added an estimator, a detector or a loop to the package in which it showed. Waiting calls
polled their connections every 50 to 100 ms, each with timers and channels of its own, which an executor that runs to completion cannot host.

**Decision.** `protocol/peer` holds the estimates and the failure detection, without I/O or a clock. `protocol/hedge` has the one loop that waits; a put, a get
and a metadata call are policies of it. A policy tests time only through a `timing.Schedule`, which records the earliest condition that is still false, so the
next wakeup follows from the conditions. The connection's own tick delivers changes of health. `base/timing` has the base values.

| | Before | After |
| --- | --- | --- |
| Congestion estimators | 8, in 4 packages | 3 (`Monitor`, `Rate`, `Latency`) and 2 rules for copies that keep state (`Upload`, `IsDownloadCopyRedundant`), in 1 package |
| Failure detectors | 6, of which 5 polled | 2 with state (`Monitor`, `Upload`); 3 are conditions on `peer.Status`, and the renewal's is an event |
| Retry loops around a write | 7 | 4: the driver, and 3 of the transaction, which follow a shard's verdict |
| Polling loops | 6 | 0; a late forwarder still gets a ping, and `Upload` a step, every 50 ms |
| Duration and tick constants, and those that are literals | 334, 316 | 327, 219 |
| The same in the packages for calls | 66, 61 | 64, 17 |
| Lines of those packages, without tests | 6,920 | about 7,750 |
| Timers created per write, and per read | 6, 4 | 0, 0 |
| Allocations per write, and per read | 147, 83 | 126, 65 |

The last two rows are means of 2,000 calls of 100 bytes by one SDK client. A forwarded put and a get still reset one reused timer, each step still has a
context, and a read still starts its speculative goroutine. The code grew, because state that lived on a goroutine's stack is now explicit.

## What failed

The guess was that a round trip and a rate could replace the special rules. Each was removed in turn, in the simulated slow-link tests:

| Removed | Result |
| --- | --- |
| The 32 KiB sample before an upload is copied | 10 MiB at 1 Mbit/s took 171 s instead of 89 s. A first transfer has no rate yet. |
| The rule against copies of a moving download | 64 MiB at 100 Mbit/s took 9.3 s instead of 5.7 s. |
| The limit on an upload's concurrency | The window counts bytes, so it admitted 32 small fragments on a slow link. The limit is now a field of `Rate`. |

`base/progress` stays too: nested timeouts, the lease and the session's renewal all use its credit.

- **Polling had rounded delays up.** With exact deadlines, a metadata call bypassed its leader after 608 ms, before that was unresponsive, and the next call
  then lost 100 ms. `maxLinkDelay` is now the 700 ms that it was in effect.
- **Counting a sample's lifetime from its arrival,** and not from its first use, made an upload across a pause take 13.1 s instead of 9.0 s.
- **Selecting on the parent's `Done` channel** saved two allocations per step and made `mixed` slower: 0.95 and 0.87 times the old median in two series of
  five alternating runs (512 clients, 32 vCPUs of an AMD EPYC). Crossing old and new clients and servers located it in the client, whose profile had more
  time in `selectgo`: all calls locked one channel. The first guess, a wakeup under the call's mutex, did not restore the rate. With a channel per step,
  four alternating pairs on a busy machine (256 clients, 3 s) gave 0.99, 0.88, 1.19 and 1.01.

**Rejected, by reasoning.** A timer wheel per pool: a client with a few calls per second would pay a needless wakeup per call, or reset the wheel's timer as often as
its own. An executor can drive the same policies from its wheel, once a put's refresh of the placement map no longer blocks.

"Distant" keeps two thresholds, from one base value: forwarding starts at `WANRoundTrip`, and the relay at twice that, which a saturated LAN does not reach.
