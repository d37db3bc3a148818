# What the fixes after the second release cost

3236469 alternated with 2df5749 on one 32-vCPU AMD EPYC VM, each time on a new `dev up` cluster. No run had an error or a wrong answer. The host was busy:
the vCPUs waited 3 to 126 s per run of 39 s. Cells list three runs in order, per second.

| Workload | 3236469 | 2df5749 |
| --- | --- | --- |
| `mixed`, 512 clients, 15 s | 16,739 / 12,138 / 19,147 | 16,961 / 13,428 / 19,466 |
| `shared-log`, 2,000 clients, 5 s | 27,002 / 32,951 / 45,458 | 42,564 / 33,913 / 42,264 |

No cost shows above that noise, although `shared-log` was 7% slower in the quietest pair. The earlier cff37f0, which has the transfer windows, wrote
306 / 341 / 306 MiB/s in `sequential-write`, against 178 / 315 / 303. The mount was not measured.
