# known24: a hung or unreachable leader delays calls by 9 to 21 s (not reproduced)

**Found by** the run on 110 machines, at an offered 40,000 mutations/s. The remaining metadata servers were overloaded there.

**Attempt.** Three metadata and four storage servers ran with `GOMAXPROCS=1` on one overloaded machine. 256 clients ran `mixed` in a closed loop for 20 s, once for each row.

| Fault | Operations/s | Longest call | Errors |
| --- | --- | --- | --- |
| None | 2,894 | 0.9 s | 0 |
| One metadata server has `SIGSTOP` for 10 s | 2,543 | 1.8 s | 0 |

A closed loop builds no backlog, so this shows only that the failover itself is short at that size. A fixed rate above the remaining capacity, and a leader that only clients cannot reach, were not run.
The simulation charges no time for CPU work, so it cannot show such an overload, and there is no test.
