# Refused commits as an oracle for lengths

## Problem

A commit names the block count that it would produce: `(length + appended bytes) / 4096 + 1`. The server chooses the base and, for a combiner, the batch,
and it can refuse the commit and ask again. A modified server listed one sealed append `k` times in a grant, and had the exact record size after 13 or 14
refusals. The tests had missed it, because their modified servers told one lie each, and did not adapt to the client's retries.

The same kind needs no combiner. A server that knows the lengths of some versions of a file, for example [from equal records](record-size-inference.md), offers
them as bases and bisects. `TestRefusedCommitsDoNotRevealTheRecordSize` found the exact size that way.

## Options

| Option | Result |
| --- | --- |
| Reject an operation ID that a grant repeats | Reasoned: subsets of recorded operations serve as well. |
| Bound the attempts on one base | Reasoned: the bisection uses each base once. |
| Let sealed operations expire | Reasoned: it needs synchronized clocks, and the attack takes milliseconds. |
| **Bound the drafts that one append is part of** | 6 attempts leave 64 candidates for the size. |
| **Let each client draft another's operation once** | Stops the replay against one combiner. |

A draft of one append yields one bit, so the bound on drafts is a bound on information. A draft on the same base as the last is free, so retries of an upload do not count.
The price is that an append fails, without effect, if it loses its lease six times in a row.

## What is left

Every client that writes the file accepts a recorded operation once, so a log with thousands of writers still offers thousands of drafts.
