# Elections in the order of load

## Problem

At full size, a killed leader's two shards had no leader for 0.7 and 1.1 s, and each winner handed over again 1 to 2 s later. With the backlog, the longest call took 3.1 s. After the return, one
server led three shards while another led one, and calls took 3.7 s. The target was 1.5 s.

## Changes

| Change | Why |
| --- | --- |
| A follower gives up a leader after 4 silent ticks instead of 12, if its connection has failed too | The end of a process resets its connections. The pre-vote still needs a quorum that agrees, and a pause or a reset alone is tolerated as before. |
| Followers campaign 2 ticks apart, the one with the fewest shards first | Raft's random timeouts ignore load. Each earlier shard of the same leader counts for its first successor, so all followers compute one plan without a message. |
| Among substitutes, a shard moves only if their counts differ by two | Rank alone could leave 3, 3, 2 and 1 shards, and caused a handover after most elections. |
| Heartbeat responses carry the sender's count | A leader cannot count the shards that it does not hold, and two servers could pass one back and forth. An older release sends none, and gets no shard for that reason. |
| A server counts as leading at least the shards that prefer it | On 110 machines, four leaders found a recovered server idle within 60 ms, and gave it six groups. |
| `BalanceLeaders` uses the lower of two intervals of 30 s | In three of five local runs, a preferred leader moved without a lasting cause. Once, that gave the returning server three shards. A real hot spot now waits 60 s instead of 30. |

## Wrong guesses

- **An order cannot prevent every second handover.** Under load, the followers beyond the [quorum](round-pacing.md) lack the last entries, and cannot win. That is half of them. The next in the order then wins 0.1 s later,
  and hands over within 0.5 s if that leaves the counts uneven. Keeping the first successor in the quorum would cost a third more packets, or tie commits to a follower that may be slow.
- [Split votes](split-votes.md) had rejected timeouts by rank, because a candidate that cannot win would always go first. It costs 2 ticks, once; Raft's random timeouts follow the first attempt.
- I wanted `BalanceLeaders` to ignore loads below about 1,000 requests/s too. `TestBusyShardsGetDifferentLeaders` expects it to separate two shards with 330 each, so it still does.

## Measured

Five metadata servers with nine shards as processes on 4 CPUs of a busy machine, a round trip of 3 ms, and `mixed` with 200 clients at 700 mutations/s. The leader of two shards was killed, and started 10 s later. Two alternating pairs:

| | Before | After |
| --- | --- | --- |
| The two elections, s | 0.76 and 0.83; 0.62 and 0.64 | 0.23 and 0.43; 0.24 and 0.25 |
| Handovers that followed them | 2; 1 | 0; 0 |
| Longest call around the kill, s | 0.86; 0.69 | 0.51; 0.28 |
| Longest call around the takeover, s | 0.11; 0.11 | 0.10; 0.57 |

In the last run, every second after the kill had a call of over 0.13 s, and a new preferred leader had taken a shard; I did not find out which of that and the machine's load caused the 0.57 s. These runs precede the last two changes.
In virtual time, `TestShardsOfFailedLeaderAreSpreadPromptly` bounds the elections at 0.55 s after a crash and 0.95 s after a hang, and finds 2, 2, 2 and 3 shards 0.5 s later.

With all changes, on 5 + 24 + 13 busy machines with 7,400 clients at 16,000 mutations/s, the longest call was 1.2 s, at the kill, and 1.1 s after the return (one run). The full size was not repeated.

## Later

Three faults of this design were fixed afterwards: [a split vote of two successors](bugs/elect1-ordered-election-sometimes-fails.md), [two handovers to one server](bugs/elect2-two-shards-choose-one-successor.md),
and [handovers during a burst of connections](bugs/elect3-new-clients-count-as-starvation.md).

## Question for a smaller cluster

Near the peak rate, does a leader's kill still leave three shards on one server, and do thousands of new clients still cause handovers? Only separate machines starve independently. 5 metadata, 22 storage and 12 client machines suffice.

At 34,000/s with 7,200 clients, the build before had two handovers as starved while its clients connected (one run), and the new one none (two runs). After each kill the new one made one handover for uneven counts,
as did the old one. With 6,000 new clients beside 20,000/s, neither handed over, and the median process had a p99 of 340 ms before and 140 after (one run each).

**The backlog after a kill was not measured.** At that rate `bench` needed longer for its files than I had allowed, so its windows began late, in some runs after the kill. A mistake in my script and the fetch's limit also lost the results of 15 to 18 of the 36 processes.
