# Block size: 4 KiB against 16 KiB

Larger blocks mean a quarter of the map entries and seals per byte, and hide lengths more coarsely. They also make each
small write move four times the data.

I built the same commit with `format.BlockSize` set to 16,384 and ran `mixed` with 512 clients, closed loop, on one idle
guest with 32 vCPUs; three alternating runs of 4 s. Windows and stripes are counted in blocks, so they grew fourfold too.

| Block | Mutations/s | CPU per mutation, µs: client + metadata + storage (last run) |
| --- | --- | --- |
| 4 KiB | 13,157 / 21,733 / 24,092 | 261 + 428 + 297 |
| 16 KiB | 8,508 / 11,729 / 13,358 | 410 + 719 + 522 |

16 KiB lost 35-46%. **That comparison was flawed:** the benchmark takes its write sizes from `format.BlockSize` too, so the
application's writes had grown with the blocks.

## The same workload for both

Commit `383164a` fixes the workloads at 4 KiB, and has the build tag `block16k`. [The coordinator](coordinator.md#method) describes the
machines and the link. The relay is on.

| | 4 KiB | 16 KiB |
| --- | --- | --- |
| LAN, `mixed`, 512 clients, mutations/s | 18,969 / 22,055 / 21,032 | 11,331 / 14,467 / 14,036 |
| Its CPU per mutation, µs: client + metadata + storage (last run) | 296 + 493 + 292 | 415 + 696 + 431 |
| LAN, `sequential-write`, 8 clients, MiB/s (two runs) | 459 / 433 | 460 / 426 |
| LAN, `sequential-read`, 8 clients, MiB/s (two runs) | 1,475 / 1,547 | 1,541 / 1,593 |
| 30 ms and 50 Mbit/s, one small writer, p50 ms | 76 / 75 / 66 | 74 / 81 / 74 |
| The same link, one random reader, p50 ms | 36 / 34 / 33 | 35 / 42 / 41 |
| The same link, 32 small writers, writes/s | 264 / 363 / 422 | 174 / 233 / 212 |
| Their p99, ms | 270 / 165 / 151 | 628 / 434 / 518 |
| The same link, one sequential writer, MiB/s | 1.6 / 1.7 / 1.7 | 1.6 / 1.7 / 1.7 |

The flaw changed little: 16 KiB loses 33-40% on the main job. Per-message costs are large on this machine, but every block passes through
TLS and the loopback device about six times. A lone distant client loses a few milliseconds, near the noise, and a busy one 34-50%. Sequential
reads gain 3-4%. Sequential writes gain nothing, but on the LAN they are not alike: 1 MiB is only 64 blocks of 16 KiB, so it took the relay.

4 KiB stays. Each volume's signed keyring records its block size, so a later format can offer another.
