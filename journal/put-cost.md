# The CPU time of a forwarded put

## Problem

In profiles of `mixed`, the put handlers take 14 to 16% of a storage server's time, without their system calls. The largest part was the SHA-256 digest of the blocks for the [receipts](one-upload.md): 4% of a
storage server's time, and 3% of a client's. Allocations in those handlers take 1.5%, so I left them.

## Options

Each ran only in odd seconds of a closed loop of 512 clients, which `bench --timeline` separates. A cell is one run, and has the median mutations/s without and with the option.

| Option | 12 vCPUs of a busy Intel VM | An idle VM with 32 AMD EPYC vCPUs |
| --- | --- | --- |
| No digest of the blocks, as an upper bound | 11,667 / 11,899 | |
| **GMAC instead of SHA-256** | 12,163 / 12,379 | |
| The third copy waits up to 2 ms for another write on its connection | 11,480 / 11,908 | 24,863 / 23,860; 25,232 / 22,471; 24,778 / 25,547 |

The third copy's delay saves writes, but the quorum then depends on one particular peer. It ran beside [chained commits](chained-commits.md), as did the upper bound, and was dropped.

## GMAC

The authenticator is an HMAC of the header and of the blocks' GMAC, under a key of the client and the peer. A GMAC that is sent needs a unique nonce. This one stays inside the HMAC, where it is only a universal hash, so it needs none.
A digest served both peers, whereas a GMAC is computed for each. A key for all clients would need no cache, but a member could then help a forwarder to alter the puts of others.

| 4 KiB, on the Intel VM | µs |
| --- | --- |
| SHA-256 | 3.8 |
| GMAC with a new key schedule, which allocates 1,280 bytes | 1.4 to 1.5 |
| GMAC with a cached one | 0.6 to 0.7 |
| `BenchmarkVerifyPut`: level 2 / level 3, both with the cached key | 5.3 to 5.7 / 2.2 to 2.3 |

In a profile with each in half of the seconds, the storage servers spent 0.37 of 17.4 s on the digest, and 0.13 on the GMAC and its HMAC. The clients spent 0.27 and 0.16 of 22.2 s. So it saves about 3% of
a storage server's CPU time and 1% of a client's. The difference in the rate is within the noise. Clients below feature level 3 still send the digest's authenticator, which has another size.
