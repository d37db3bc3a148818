# Block size: 4 KiB against 16 KiB

Larger blocks mean a quarter of the map entries and seals per byte, and hide lengths more coarsely. They also make each
small write move four times the data.

I built the same commit with `format.BlockSize` set to 16,384 and ran `mixed` with 512 clients, closed loop, on one idle
guest with 32 vCPUs; three alternating runs of 4 s. Windows and stripes are counted in blocks, so they grew fourfold too.

| Block | Mutations/s | CPU per mutation, µs: client + metadata + storage (last run) |
| --- | --- | --- |
| 4 KiB | 13,157 / 21,733 / 24,092 | 261 + 428 + 297 |
| 16 KiB | 8,508 / 11,729 / 13,358 | 410 + 719 + 522 |

16 KiB loses 35-46% on the main job. Per-message costs are large on this machine, but every
block passes through TLS and the loopback device about six times. Round trips are the same for both, so a distant client sees only the fourfold upload, which I did
not measure. Neither did I measure sequential transfers, where 16 KiB should gain slightly.

4 KiB stays. Each volume's signed keyring records its block size, so a later format can offer another.
