# Change feed: one log per shard

## Problem

Storage servers must learn which block versions became referenced, and which ceased to be for good, at
40,000 commits per second. A slow server must not grow anything without bound.

## Options

| Option | Outcome |
|-|-|
| A queue per placement group | Reasoned only. An entry's commits touch different groups, so each commit costs a put and a later delete: about 20 us in Pebble, four times the rest of the commit. |
| Periodic listing alone | Reasoned only. The work grows with the data stored, not with the data changed. It remains as the fallback after a trimmed cursor. |
| **One record per Raft entry, filtered on reading** | Built. The entry's commits share two writes: the record and the counters. |

A one-block overwrite adds about 65 bytes, so 10 minutes at 40,000 commits per second are about 1.6 GB
over all shards (derived). Every storage server makes the shard decode the whole feed. That cost has not
been measured at 80 servers.

## What changed on the way

- **The cursor was specified as the Raft index.** A 2 GiB commit can replace 524,288 extents, which no response of
  8 MiB holds, and an index cannot point into an entry. Records now hold at most 4,096 changes and have
  their own consecutive numbers. `TestLargestCommitIsReadInPages` reads one commit's changes of more than
  8 MiB. Consecutive numbers also make a trim a run of deletes, with no scan.
- **The shard was to hold changes back for a grace period,** so that readers could still fetch superseded
  versions. That would also delay ADDED, and a lagging replica would understate the backlog. Storage servers
  now delay their own deletions, and the feed is read linearizably and needs no clock.
- **Records have no timestamps.** The leader samples the newest record number against its monotonic clock,
  and trims by those samples, so a clock jump neither stalls nor hastens a trim. A new leader starts the
  ages again; the size limit still holds. Each record starts with the total size of its predecessors, so
  the feed's size is one subtraction.

## One definition of "referenced"

The feed, the listing and resolution must agree, or storage deletes a block that a listing then demands.
Hiding masked extents from the listing would make it disagree with a feed that has not yet reported them.
So a block is referenced exactly while it is in a stored record, masked or not, and the code that removes
it from the record appends the change. `TestModel` replays the feed and compares the resulting set with
the listing, with resolution and with the counter.

A truncate reports the old version of its new edge block as CUT, not SUPERSEDED, because that version
holds truncated bytes.

Every page of a listing reports the group's epoch at its first page. A fence that arrives midway says
nothing about commits to keys that the listing has already passed.
