# The latency of a large put

## Problem

One client that writes 1 MiB per call needs about 8 ms for each, although the disk would take the three copies in about 3.

## Where the time goes

System calls of a whole cluster, traced on a shared 32-vCPU VM with ext4. One typical write:

| Step | ms |
| --- | --- |
| From the previous commit's sync until the new edge block reaches storage | 1.3 |
| Until the 1 MiB fragment is sealed, sent, received and checksummed | 1.9 |
| `pwrite` | 0.7 |
| `fdatasync` of a growing file | 1.5 |
| Reply, commit request and Raft sync | 1.3 |

The gaps between these steps take the rest. No step dominates. The edge block is a put of its own, and as a small batch it makes the log
write 256 KiB of zeros ahead, which the next fragment overwrites.

## Options

`sequential-write` with one client on an otherwise idle 32-vCPU VM, runs of 2 s:

| Variant | MiB/s | p99, ms | Disk bytes per byte |
| --- | --- | --- | --- |
| As shipped | 125, 119 | 12.0, 12.1 | 3.7, 3.7 |
| A: a pooled buffer, sealed by four goroutines | 132 | 11.2 | 3.7 |
| B: zeros ahead only after four small batches | 123 | 11.7 | 3.1 |
| A, B and writeback after each 256 KiB | 136, 130 | 9.6, 9.4 | 3.2, 3.2 |

On the shared VM none of these differed from the noise. None is shipped: A and B look worthwhile, at 8% of the latency and 17% of the
disk writes, but each was measured alone only once on an idle machine.

Sending a fragment as four puts would overlap the steps. I only reasoned about it: each sync of a growing file takes about 1 ms whatever its
size, so two in a row cancel the overlap, and the pieces could reach different quorums.
