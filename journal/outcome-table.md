# Outcome table: one record per slot

## Problem

An append commits, its reply is lost, and the resend conflicts with its own write, so the client appends
again. The shard must remember outcomes, within a bound, for 9,000 sessions. Storage needs the same
table to learn that an uploaded fragment can never commit.

## Options

The alternatives were reasoned about, not built.

| Option | Cost |
|-|-|
| Outcomes above a watermark that the client acknowledges | A put and a later delete per operation, about 20 us in Pebble. One slow upload holds the watermark, so the table has no bound. Aborted write IDs need their own list. |
| Outcomes that expire by age | Safety would depend on a clock, and a timer could abort a 100 GB upload. |
| **A slot per operation in flight** | One overwritten key per operation, which the write buffer coalesces. At most 1,024 records per session and shard. |

A fragment carries its operation ID, so "can never commit" is just "is not pending".

## Decisions

- **A conflict or a fence records nothing.** The client retries under the same ID and keeps its uploaded
  blocks. In exchange, a client that gives up must abort, or its fragments stay until the slot is reused
  or the session ends.
- **An older sequence gets SessionExpired, but does not end the session.** Usually it is a late duplicate
  whose reply nobody reads. Abort must not answer "not applied" for it, because the outcome is forgotten.
- **The same sequence with another nonce ends the session.** The shard marks it at once. The cluster
  group's leader finds the mark in its own replica of the shard, and closes the session everywhere.
- **Recording never lowers a slot's sequence.** A combined commit can hold two operations of one slot. In
  descending order, a plain overwrite would make the higher one pending again.
- **A session that the shard has not heard of is live.** The copy of the live sessions lags by a poll
  interval. The opposite rule would refuse a new client's first commit, and let storage delete its upload.
  With that rule planted, `TestTrapSlowUploadStaysPending` fails. The price: slots under an ID that was
  never issued stay until the cluster's IDs pass it.
- **The live sessions are one sorted value,** searched without decoding, with the cloned ones in it. A key
  per session would need three reads to tell live, expired and cloned apart. Each change resends the
  whole list, so changes are batched per poll interval.

## Creations that are never linked

A file's contents and its name are in different shards. Confirming each creation would add a Raft command
per file. Instead the file's shard keeps one key per creation, and looks at it only when the session has
expired. It deletes the contents if one state of the volume's shard shows both that the session has
expired there and that the inode is absent. Expiry in the file's shard alone is not enough, because the
link can still apply in the other. With that check removed, `TestCreationSurvivesWhileLinkCanApply` fails.
