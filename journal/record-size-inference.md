# Equal records reveal a log's exact length

## Problem

A server sees each append, and the block count after it. After 4,200 appends of 137 bytes, a log has 141 blocks. Only one integer size
fits 4,200 records into 141 blocks, so the length is 575,400. The threat model had said that a server "can estimate" it.

The question was whether padding can hide the length at a cost below 10%.

## Measured

A model of the server's view, not the product: the sequence of commits, each with its block count. Each of 100 trials draws a record size from 50 to
500 bytes. The observer knows that the records are equal and which padding is used, and picks the size with the highest likelihood, given the number of
commits between block boundaries. With the size, it has the exact length whenever a block is added. Empty commits are assumed to be
indistinguishable from appends, also by their timing, which favours the padding. So each costs as much as an append.

| Padding | Cost | Size found after 4,200 appends | After 42,000 |
| --- | --- | --- | --- |
| None | | 100% | 100% |
| An empty commit with probability 0.05 | 5% more commits | 100% | 100% |
| With probability 0.1 | 10% | 100% | 100% |
| With a secret probability per file, from 0 to 0.1 | 5% on average | 99% | 100% |
| At even intervals, with such a secret rate | 5% on average | 100% | Not run |
| Block counts in steps of 16 KiB | 4 times the bytes per append | 100% | 100% |
| In steps of 64 KiB | 16 times | 100% | 100% |

I expected a secret rate to leave a range of 10%, since the totals cannot separate the rate from the size. The variation between blocks does separate them.

Coarser counts need every append to rewrite the whole step, because the index of a written block is visible. [Blocks of 16 KiB](block-size.md) cost 33-40% of the rate.

## No padding under 10% can hide it

Take `n` records of `r` bytes, `N` commits with `n <= N <= 1.1 n`, and a length that is visible in steps of `G` bytes: `bG <= nr < (b + 1)G`. Then

    bG / N  <=  r  <  1.1 (b + 1)G / N

As the log grows, `G / N` vanishes, so no fixed step helps, and at most `r / 10 + 1` sizes remain. When a block is added, each of them has one multiple that has just
passed the boundary. So even a perfect schedule of empty commits leaves at most 14 of 4,096 lengths for records of 137 bytes. Steps that grow with the
file would hide more, but make each append cost a fixed fraction of the file.

## Decision

No padding: [a higher cost would not help either](bugs/known2-equal-records.md). [The threat model](../docs/security.md) says "exact". An application that must hide the length of a log has to vary the size of its appends.
