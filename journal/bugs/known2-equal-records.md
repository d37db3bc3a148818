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
