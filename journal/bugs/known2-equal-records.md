# Equal records reveal a log's length (open)

**Found by** the model that [measured padding](../record-size-inference.md) under a limit of 10% on its cost. `TestEqualRecordsDoNotRevealTheLength` shows it as an expected failure.

## No padding hides it, at any cost

The argument has two premises. The metadata service records a block-aligned size, which is within `G` bytes of the length for a constant `G`: 4,096 today. And
an append is committed before it is acknowledged (P1).

Let a program start, append one record of `r` bytes and exit, `n` times, while no other client runs. By P1, servers see a commit during each run. Between
runs no process has a key, so none can send cover traffic. Servers therefore know `n`, however many empty commits or delays a run adds. They also know `n * r` to
within `G`. Two record sizes give lengths that differ by at least `n`, so from `n >= G` on only one size fits, and `n * r` is the exact length.

Cover traffic at a constant rate would hide `n` only for a client that always runs, and never appends faster than that rate.

## What would hide it

Only a stored size that does not follow the length, such as one block for each append. A log of 137-byte records would take 30 times the space. An offset would
no longer determine its block, so reads, writes and truncates would need an encrypted index. That replaces the design of fixed blocks and block-aligned sizes, and
no released client could read it.

## The other three channels

The proof covers none of them. It rests on a client that commits once per record and on a size that follows the length, and it reveals the length to honest servers. Each of the others needs its own argument.

| Channel | Why the proof does not cover it | Its own status |
| --- | --- | --- |
| [Repeated refused appends](known13-refused-commits.md) | It needs no committed append, and so no growth of the stored size. | Shown to have no fix while a file has exactly `length / 4096 + 1` blocks. A format with a spare block would close it, and was not built. |
| [An aligned write after a truncate](known14-aligned-write-after-truncate.md) | One write leaks, through the blocks of its first request. | Fixable: an attempt closed it, and broke two other promises. A lease that excludes truncates would narrow it, and was not built. |
| [Small reads without a lease](known15-reads-reveal-the-length.md) | Reads commit nothing. | Fixed with leases. Without them, linearizability needs a message during each read, so only constant-rate traffic hides their number, and not the time until the close. |
