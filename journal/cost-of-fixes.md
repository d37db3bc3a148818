# What the fixes after the second release cost

3236469 alternated with 2df5749 on one 32-vCPU AMD EPYC VM, each time on a new `dev up` cluster. No run had an error or a wrong answer. The host was busy:
the vCPUs waited 3 to 126 s per run of 39 s. Cells list three runs in order, per second.

| Workload | 3236469 | 2df5749 |
| --- | --- | --- |
| `mixed`, 512 clients, 15 s | 16,739 / 12,138 / 19,147 | 16,961 / 13,428 / 19,466 |
| `shared-log`, 2,000 clients, 5 s | 27,002 / 32,951 / 45,458 | 42,564 / 33,913 / 42,264 |

No cost shows above that noise, although `shared-log` was 7% slower in the quietest pair. The earlier cff37f0, which has the transfer windows, wrote
306 / 341 / 306 MiB/s in `sequential-write`, against 178 / 315 / 303. The mount was not measured.

Two later comparisons used the same method, with `mixed` for 20 s and the two short workloads for 3 s. The vCPUs waited 2 to 17 s per run of 57 s in the first, and 1 to 85 s in the second.

| Workload | 3236469 | 2eeb398 | 3236469 | 19bd03d |
| --- | --- | --- | --- | --- |
| `mixed` | 17,891 / 21,715 / 21,456 | 18,605 / 19,483 / 20,664 | 17,640 / 16,694 / 15,357 | 17,787 / 16,733 / 13,158 |
| `shared-log` | 24,419 / 39,980 / 38,008 | 40,599 / 38,702 / 37,267 | 28,142 / 40,573 / 40,192 | 37,553 / 37,842 / 36,137 |
| `small-files` | 2,422 / 2,620 / 2,594 | 2,596 / 2,772 / 2,689 | 2,579 / 2,492 / 2,648 | 2,479 / 2,750 / 2,524 |
| `sequential-write`, MiB | 211 / 320 / 308 | 350 / 320 / 311 | 209 / 311 / 327 | 322 / 349 / 269 |

The medians of `mixed` are 0.91 and 1.00 of the release's, and those of `shared-log` 1.02 and 0.93. The first run of each comparison, which is always the release's, is slow; without those pairs,
`mixed` is at 0.86 to 1.00 and `shared-log` at 0.90 to 0.98. So the fixes, which include the transfer windows, the hedging and the changes to combining, probably cost up to a tenth.

A comparison of f9dde7b is inconclusive, because the vCPUs waited 236 to 993 s per run of about a minute. `mixed` made 3,259 / 6,696 / 7,886 against the release's 5,043 / 3,995 / 14,090, and
`shared-log` 9,649 / 18,402 / 36,868 against 9,853 / 7,271 / 21,869. No run had an error or a wrong answer. In the quietest pair, the messages and bytes per operation were within 2% of the release's.

633cff5 ran after one unmeasured run of each commit, and the vCPUs waited 1 to 67 s per run of 44 s. `mixed` made 15,716 / 15,769 / 18,301 against the release's 13,228 / 16,509 / 16,501, and
`shared-log` 32,952 / 42,415 / 36,808 against 30,351 / 33,259 / 40,679. The medians are 0.96 and 1.11 of the release's, which is within the spread of either commit.
