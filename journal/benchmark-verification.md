# Verifying every answer of the benchmark

## Problem

A throughput figure counts only if every answer behind it is right. The benchmark shares its CPUs with the servers, works
on gigabytes and may run for half an hour, so the check must be cheap and its memory must not grow with time. Some files
have several writers, and the logs are appended to and truncated at once, so there is no single expected content.

## Options

All but the last were only reasoned about.

| Option | Why not |
| --- | --- |
| A copy of each file in memory | As large as the data, and it holds one value per byte where a race allows two. |
| A lock per file around each operation | It removes the contention that the workload exists to create. |
| Self-describing records with checksums | A 1-byte write has no room for a header, and a stale but intact record passes. |
| Porcupine on the whole history | Exponential in the concurrency, and it needs the whole history. It suits short fault tests. |
| **Seeds instead of data, and necessary conditions of linearizability** | Chosen. |

## Design

Data is a counter-based pseudorandom function of a seed and an offset. For a large file, each written block keeps the
byte ranges that a read may still return; an acknowledged write removes those acknowledged before it started. After 5,000
random writes to two blocks, fewer than 100 ranges remain (a test asserts it). A read is compared interval by interval and not
byte by byte, since with k candidates a damaged byte would otherwise pass with probability about k/128.

For a log, "every append is at its offset unless a truncate can have cut it" is too weak by itself: it passes a repeated
append, and says nothing about appends near a truncate. Two more conditions close that. Each append must start where a
different operation, one that can immediately precede it, ended. And the content must parse into whole appends, cut appends
and zeros up to a truncate's length.

The check also shaped the workload. By arithmetic, at 40,000 mutations/s with Zipf-chosen truncates the hottest log would get
about 250 truncates a second, nearly every append on it would overlap one, and hardly any would have to be present. So
appends choose their log by Zipf and truncates uniformly, and they cut little. `shared-log` cuts up to 64 KiB and not to zero
for the same reason.

## What went wrong

- A test planted a read-modify-write race in `small-write` and expected a wrong answer. It found none in 6 of 25 runs. With 8
  clients only one file is shared, the workload has no reads, and a reverted range on a hot block is usually overwritten before
  the final read. That is a limit of any check by reading, and the manual states it. The test now gives the model the
  racing writes and each possible outcome directly.
- Every client made its third operation a read. At 2,000 clients and 2,000 mutations/s for 3 s, the result was 513 reads/s
  to 1,807 mutations/s instead of one to two, because each client made only a few operations. The clients' phases are now
  staggered.

## Cost

With 2,000 clients and 512 MiB of files, the whole benchmark process, clients included, had 289 MB of live heap. The
verifier's CPU time was not measured separately.
