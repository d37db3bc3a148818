# What the fixes and the speed work since the fourth release cost

**On one machine the fixes cost no rate that these runs can show.** By the medians, `mixed` is 1.04 times as fast as in the fourth release, with overlapping ranges, and 1.28 times as fast as in the first.
A client 30 ms away is at most 3.4% slower, against a limit of 5%. The one clear cost is traffic: a lightly loaded client sends and receives 1.4 to 1.7 times the bytes.
Only the sum of all changes was measured, so a fix's cost may hide behind a gain.

Both series used [this method](../docs/performance.md#method), each on its own VM. The builds alternated, the older first, and each ran its own `bench`. Cells list every run in order, and ratios are of medians.
No run had an error or a wrong answer.

## Against the fourth release

**The host starved two of the six runs**: the release's first and the new build's third each waited for over 9% of their time. The wait is known only per run. By the figures, it hit the closed loop of the former,
and all later rows of the latter, in which 40,671 mutations at 12,000/s never started.

| | `1509c7b3` | `d4309732` | Ratio |
| --- | --- | --- | --- |
| Wall time of the run, s | 162 / 163 / 162 | 161 / 161 / 187 | |
| Wait for the host, vCPU seconds | 485 / 81 / 25 | 14 / 93 / 566 | |
| `mixed`, mutations/s | 12,923 / 19,597 / 20,092 | 20,991 / 17,273 / 20,374 | 1.04 |
| p50 ms | 33 / 20 / 19 | 18 / 24 / 19 | 0.96 |
| p99 ms | 89 / 71 / 69 | 84 / 74 / 64 | 1.05 |
| CPU µs per mutation: clients | 473 / 353 / 352 | 329 / 392 / 353 | 1.00 |
| Metadata servers | 270 / 207 / 208 | 181 / 213 / 195 | 0.94 |
| Storage servers | 467 / 300 / 291 | 256 / 320 / 280 | 0.93 |
| 8,000/s offered: completed/s | 7,995 / 7,994 / 7,991 | 7,991 / 7,993 / 7,049 | 1.00 |
| p50 ms | 11 / 4.8 / 5.2 | 4.6 / 5.1 / 525 | 0.98 |
| p99 ms | 29 / 15 / 15 | 13 / 32 / 1,057 | **2.1** |
| Clients' CPU µs | 547 / 574 / 575 | 565 / 618 / 787 | **1.08** |
| A client's bytes per mutation | 11,504 / 11,528 / 11,438 | 12,151 / 12,420 / 12,219 | **1.06** |
| 12,000/s offered: completed/s | 11,981 / 11,981 / 11,981 | 11,986 / 11,986 / 4,425 | 1.00 |
| p50 ms | 9.6 / 8.2 / 7.6 | 7.1 / 7.8 / 2,509 | 0.96 |
| p99 ms | 23 / 18 / 30 | 16 / 19 / 4,465 | 0.84 |
| `shared-log`, appends/s | 48,280 / 50,565 / 51,530 | 56,198 / 50,180 / 28,265 | 0.99 |
| p99 ms | 67 / 65 / 62 | 52 / 65 / 163 | 1.00 |
| `small-files`, files/s | 2,521 / 2,700 / 2,672 | 3,044 / 2,960 / 1,046 | 1.11 |
| p99 ms | 11 / 9.8 / 10 | 9.4 / 7.8 / 25 | 0.91 |
| Clients' CPU µs | 507 / 474 / 484 | 452 / 521 / 808 | **1.08** |
| A client's bytes per file | 11,986 / 11,970 / 12,030 | 14,869 / 17,646 / 16,616 | **1.39** |
| `small-write`, one client, writes/s | 523 / 478 / 410 | 578 / 525 / 207 | 1.10 |
| p99 ms | 2.8 / 4.8 / 4.4 | 4.4 / 3.9 / 9.7 | 1.02 |
| The client's CPU µs | 359 / 386 / 463 | 404 / 446 / 778 | 1.16 |
| Its bytes per write | 9,917 / 9,629 / 9,904 | 18,115 / 16,387 / 11,949 | **1.65** |
| 30 ms away: `small-write`, per second | 17.1 / 17.1 / 17.1 | 17.2 / 17.1 / 15.9 | 1.00 |
| `small-files` | 15.3 / 15.1 / 15.0 | 15.4 / 15.2 / 14.2 | 1.00 |
| `sequential-write` | 13.4 / 13.6 / 13.6 | 13.7 / 13.5 / 12.0 | 0.99 |
| `sequential-read` | 29.2 / 28.8 / 29.2 | 28.2 / 28.8 / 28.1 | 0.97 |

Bold ratios are over 5% worse and outside the release's range.

- **The p99 at 8,000/s** has the starved run as one of its three. The second series had 20 / 17 / 16 ms, which is inside the release's range but above its median. That was another VM, so a few ms of cost are not excluded.
- **The bytes** repeat in the second series: 16,188 / 17,503 / 21,739 per lone write, and 17,323 / 16,348 / 18,751 per file. A lone write takes 7.3 to 8.9 messages in the unstarved runs instead of 5.0.
  That fits [direct puts](direct-puts.md), although their rule was meant to keep forwarding on one machine. I did not test that cause. It would also explain the clients' CPU time, and the gain of a tenth in both rates.
  The distant client's bytes are within 3% of the release's.

## Against the first release

The first release's `bench` ran with `GOGC=1600 GOMAXPROCS=12`, which today's sets for itself. It has no `--keep-files`, and reports no CPU time. The new build's runs also
had the other rows of [the current table](../docs/performance.md#results), so they are longer.

| | `7213ce6` | `ba471637` | Ratio |
| --- | --- | --- | --- |
| Wall time of the run, s | 88 / 88 / 88 | 123 / 123 / 121 | |
| Wait for the host, vCPU seconds | 81 / 99 / 6.5 | 44 / 5.6 / 6.0 | |
| `mixed`, mutations/s | 15,827 / 15,624 / 14,387 | 19,814 / 20,703 / 20,076 | 1.28 |
| p50 ms | 25 / 23 / 25 | 20 / 19 / 20 | 0.79 |
| p99 ms | 108 / 127 / 132 | 74 / 65 / 72 | 0.57 |
| 8,000/s offered: completed/s | 7,994 / 7,989 / 7,997 | 7,991 / 7,991 / 7,990 | 1.00 |
| p50 ms | 6.3 / 6.7 / 5.2 | 5.4 / 5.3 / 5.5 | 0.86 |
| p99 ms | 14 / 17 / 11 | 20 / 17 / 16 | 1.20 |

The first release waited longer for the host, but its quietest run was its slowest in the closed loop, so that does not explain the gain. At 8,000/s its p99 was lower in every pair, and in the quietest pair its p50 too.
