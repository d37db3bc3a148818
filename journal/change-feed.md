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
over all shards (derived).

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

## An index by placement group, in memory

Every storage server made the shard decode every record, under the lock that blocks commits. `BenchmarkFeedPoll` measures one poll
by every server, with 96 groups each, after 2,000 overwrites. Times are in ms, from three runs on one core of a heavily loaded VM (AMD EPYC).

| Servers | Before, all under the lock | With `FeedCache` | Of that, under the lock |
|-|-|-|-|
| 100 | 13.1-15.3 | 5.5-5.7 | 0.11-0.13 |
| 1,000 | 103-117 | 8.7-13.2 | 0.29-0.35 |

An earlier run with the cache gave 7.6 and 15.7 ms. Each iteration starts with an empty cache.

A stored index would change the format, and add a write per commit. An index that the apply loop fills would cost every replica
time under the lock. Both were reasoned about only. Instead the first reader of a record decodes it, after releasing the lock, and later
readers search the position lists of their own groups. A reader that lags behind the cache still decodes the whole feed, but outside the lock.
