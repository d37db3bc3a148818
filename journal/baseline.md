# Baseline

commit: 37e39da3495cb25b7e745c3c88b92b66cc3eceb5

The tag `baseline` is the first commit in which `blindfs bench --workload mixed` ran from start to finish on a cluster of
real processes. It has the whole architecture: Raft shards, 2-of-3 puts, TLS, `fdatasync` and garbage collection. Clients
put their blocks themselves, and a conflict retries with backoff.

## Figures

One otherwise idle KVM guest with 32 AMD EPYC vCPUs and one virtual disk; `dev up` defaults (3 metadata and 6 storage
servers); closed loop. All three runs are shown, in order. The host took CPU time from the guest in the first two.

| `bench` arguments | Operations/s | p50 ms | p99 ms | Longest ms |
| --- | --- | --- | --- | --- |
| `--workload mixed --clients 512 --duration 8s` | 3,055 / 4,013 / 5,882 | 26 / 17 / 9.5 | 4,162 / 3,525 / 2,470 | 9,921 / 9,855 / 9,421 |
| `--workload shared-log --clients 2000 --duration 8s` | 101 / 117 / 137 | 16,515 / 13,984 / 12,321 | 22,757 / 20,873 / 18,170 | 23,151 / 21,266 / 18,514 |
| `--workload small-write --clients 1 --data-size 256M --duration 3s` | 395 / 339 / 469 | 2.6 / 2.6 / 2.1 | 5.1 / 9.7 / 5.0 | 7.5 / 17 / 8.1 |

No run had an error or a wrong answer.

## How to read them

- `mixed` is limited by its appends. Clients that lose the race for a hot log's edge block spend seconds in backoff, and in
  a closed loop they write nothing else meanwhile. Most of the later gain is therefore [combining](combining.md), which was
  already written, though not yet run, and landed three minutes later.
- One later commit, `c4d0fe5`, touches the `mixed` workload: it staggers which mutation each client's read follows, because
  very short runs had too few reads. The ratio of one read to two mutations is the same.
