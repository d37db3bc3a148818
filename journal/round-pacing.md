# Overlapping rounds

## Problem

At full size a commit spent 12.8 ms and a lookup 8.9 ms inside the leader. A lookup waited for the previous read index, a commit for one of four entries, and both
passed Raft's executor, which [paced its turns](turn-pacing.md), up to four times. The target was 1.2 loaded round trips, plus one sync for a commit, without more packets.

**Both miss it. In a model, a lookup now takes 1.3 round trips instead of 1.7, and a commit 4 to 8% less, with -8 to +18% packets.** On busy machines both take longer; see the last table.

## Design

- **Only the start of a round waits.** Entries and read index requests leave together, three times per round trip, so a request waits for a sixth of one on average.
  Followers answer in their next turn. The round trip is that of the leader's own read indices, so a congested network gets fewer packets. The interval is between 0.6 and 5 ms.
- A server that is not paced still starts its first read and its first entries at once, so a few clients lose nothing.
- **Reads overlap.** A later confirmation also confirms the earlier batches. A follower keeps one request in flight, because its health is the wait for that one.
- **One quorum per server.** All groups of a leader send at once to the same followers, the last that helped to commit. So they share packets and confirmations.
- The other followers get their messages after a round trip, and at least 4 ms.

Raft's executor is still paced. Without that, from fd21d411 until the commit that added this paragraph, requests were 0.3 to 0.5 ms faster for 17 to 48% more messages. At the peak of 5 + 24 + 13 machines, that build
took 243 µs of metadata CPU time per mutation, against 222 in 1509c7b3, at an equal rate (one run each, with all other changes). **The tables' "All" includes the unpaced executor; the shipped combination ran only in the model and on one machine.**

Nothing depends on a clock for safety, and no message has changed.

## Options

A throwaway test ran five real `consensus.Node`s with nine loaded groups in virtual time: 40,000 commits and 20,000 reads a second at random times, delays within 20% of the nominal
one, and syncs of 1 ms on average. Computing took no time. Cells are the mean commit / read in ms, and the messages that a server sends per second. Each is one run; repeats differ by 1%.
All rows have the shared quorum.

| Option | Round trip of 3 ms | 6 ms | 10 ms |
| --- | --- | --- | --- |
| Before | 6.18 / 5.33; 3,970 | 9.84 / 10.03; 3,050 | 14.8 / 16.2; 2,310 |
| Only overlapping reads | 6.09 / 3.99; 4,480 | 9.69 / 7.68; 3,360 | 14.2 / 12.1; 3,060 |
| Only 16 entries, started at intervals | 5.70 / 5.52; 4,190 | 9.38 / 10.60; 2,950 | 13.6 / 16.8; 2,640 |
| Only the unpaced executor, with starts at intervals | 5.68 / 4.95; 5,370 | 9.11 / 9.78; 3,620 | 13.9 / 16.2; 2,740 |
| **All but the unpaced executor**, as shipped | 5.68 / 3.96; 4,700 | 9.48 / 7.75; 3,000 | 14.2 / 12.6; 2,110 |
| All | 5.39 / 3.67; 6,970 | 8.98 / 7.31; 4,000 | 13.8 / 12.2; 2,480 |
| All, with a fixed interval of 0.7 ms and a deferral of 4 ms | 5.19 / 3.51; 9,140 | 8.34 / 6.70; 8,840 | 12.8 / 11.0; 8,310 |
| All, sending to all four followers at once | 4.87 / 3.47; 12,270 | 8.35 / 6.94; 6,940 | 13.0 / 11.5; 4,390 |

The fixed interval was the first design (fd21d411). The shared quorum by itself took the old code from 4,340 messages to 3,980 at 3 ms, and the longer deferral took the new code from 4,170 to 2,480 at 10 ms,
together with raising the longest interval from 3 to 5 ms.

A commit's remaining time is the sync that is already running at each of two followers. Only overlapping syncs, or the extra followers of the last row, shorten that.

### A slow follower

The same model at 5 ms and 20,000 commits/s. Every server's network pauses for 2 ms in each 20 on average, and one follower's for 10 in each 20. Mean / p99 in ms:

| Option | Commit | Read | Messages |
| --- | --- | --- | --- |
| Before | 9.89 / 17.0 | 9.56 / 17.2 | 2,540 |
| All | 8.55 / 14.3 | 6.88 / 12.4 | 3,350 |
| The same without that follower's long pauses | 8.43 / 14.2 | 6.81 / 12.5 | 3,460 |
| A deferral of 4 ms | 8.42 / 14.2 | 6.78 / 12.6 | 3,850 |
| One follower more at once | 8.08 / 13.5 | 6.47 / 12.3 | 4,410 |

So a slow follower soon leaves the quorum, and costs 0.1 ms. A further follower was not worth a third more packets.

### Real machines

110 virtual machines, whose hosts took 12 to 20% of the CPU time in the median. The variants alternated every 2 s within one run. Cells are the mean time in the queue + for the quorum + until applied, in ms.

| Variant | Commit at 28,000/s | Read | Messages | Commit at 52,000 to 60,000/s | Read | Messages |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2.1 + 8.7 + 1.5 | 3.7 + 6.8 + 0.1 | 2,840 | 4.9 + 15.8 + 6.0 | 7.0 + 12.7 + 0.8 | 1,680 |
| All | 1.3 + 10.8 + 2.3 | 1.5 + 8.9 + 0.2 | 3,450 | 2.1 + 16.6 + 8.2 | 2.7 + 14.2 + 3.0 | 2,580 |
| All, and replies that wake a paced executor | 1.1 + 9.6 + 1.4 | 1.1 + 7.5 + 0.0 | 3,530 | 1.8 + 15.8 + 6.3 | 1.9 + 13.0 + 1.7 | 2,570 |
| All, to all followers | 1.1 + 9.4 + 1.3 | 1.1 + 7.4 + 0.0 | 4,450 | 2.1 + 17.2 + 5.6 | 2.3 + 14.4 + 0.7 | 3,080 |

The second and third rows run the same Raft code, so their difference is the noise. **Only the shorter queue exceeds it.** In separate runs at 20,000/s, a commit and a lookup went from 10.8 and 7.4 ms to 8.4 and 5.1.
An ICMP round trip took 5.5 and 10 ms in the two loads, and a quorum 1.3 to 1.5 times that, plus the sync. It is the leader's own machine that counts: a commit took 16 ms on one that lost 25% of its CPU time, and 11 on those that lost 2 to 7%.
A server sent 31,000 to 89,000 packets a second, so Raft's are under a tenth, and cannot supply the missing rate.

On one machine, with 400 clients of `mixed` on 8 busy CPUs and 12 alternations, the metadata servers took 0.610 times the storage servers' CPU time before, 0.604 with all changes, and 0.614 as shipped. A read took 3.9, 2.8 and 2.7 ms, and a commit 4.9, 4.6 and 4.5.
Letting only leaders apply on the executor at any load (0.628) was tried only at 5,500/s, where it changes nothing, so that is the noise. The time until a commit has applied is unexplained: applying takes 23 µs.

## Not built

- **Reads that ride on the acknowledgements of appends** would save the heartbeat response, a third of the messages, and add a sync and a half to every lookup.
- **One connection for both directions** would let each server's messages carry the other's TCP acknowledgements. Package `rpc` has no requests from a server to its caller.

## Wrong guesses

- I expected the unpaced executor to save four waits of 0.3 ms. It saves 0.3 to 0.5 ms in all.
- I expected the deferral to make a slow follower expensive.
- Five servers as processes on 4 CPUs could not compare the options: the delaying tunnel and the servers queued for the CPUs, and a round took 9 ms instead of 3.
