# What the fixes after the second release cost

3236469 alternated with cff37f0 on one 32-vCPU AMD EPYC VM, each time on a new `dev up` cluster. No run had an error or a wrong answer. The host was busy:
the vCPUs waited 25 to 153 s per run of 43 s. Cells list three runs in order, per second.

| Workload | 3236469 | cff37f0 |
| --- | --- | --- |
| `mixed`, 512 clients, 15 s | 15,076 / 12,725 / 17,793 | 15,201 / 13,976 / 18,127 |
| `shared-log`, 2,000 clients, 5 s | 19,319 / 36,362 / 39,401 | 37,865 / 40,145 / 38,078 |
| `sequential-write`, 4 clients, 3 s, MiB | 178 / 315 / 303 | 306 / 341 / 306 |

No cost shows above that noise. cff37f0 has the transfer windows, but not the changes to combining (hist10) or the retained outcomes (mnt1).
