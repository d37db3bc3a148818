# Parallel commit

**Built, measured and removed.** Commit b1ddeb4 has the code, its tests and the Spin model `model/intent.pml`.

## Problem

With cached maps, a small overwrite still waits for a put and then for a commit: two syncs and two round trips in a row. A program that
sent only the messages, with no logic, predicted 6% more throughput from overlapping them, and with four Raft entries in flight a median
of 14 ms instead of 20.

## Design

The client sends an overwrite of up to 64 blocks below the edge to storage and, at the same time, to the shard, which logs it as an
**intent**. The client acknowledges once it has the shard's reply and two receipts. Its **verdict** travels with its next commit to that
shard, or alone after 1.5 s. Its own lookups name the intents that it knows to be committed, so it never waits for itself. Any other
request for those blocks makes the leader **resolve** the intent at the storage servers.

- **An intent takes its generation at once.** Only its extent enters the map later, under that generation. So `stat` never waits, and pins
  and snapshots include an intent with no code of their own. Issuing the generation with the verdict would make every `stat` of a busy
  file resolve intents. Inserting at once and undoing on abort would retain every old extent. Both were only reasoned about.
- **A resolver commits** once two servers have the fragment, and copies it if one has. It **aborts** if two servers refuse it, or all three
  lack it.
- **Only a witness can refuse.** A disk may be an old one, so a storage process answers only for placement epochs issued after its start,
  and gives receipts under no others. Its fences can then be in memory. The first idea was for each intent to name three process
  incarnations. But a client can remember one that ended long ago, and one dead server would then block its intent. With an epoch the
  leader can decline such an intent, and receipts need no new field.
- **A pending intent outlives its slot and session.** It keeps its fragment from collection, its group from finishing a move, and its file
  from deletion.

## Checks

The model has one write, three storage servers, up to three restarts and one old or empty disk. It has no violation in 4.0 million states,
nor in 26 million with two resolvers and one restart. Each planted bug is found:

| Planted bug | Result |
| --- | --- |
| A restarted server may refuse; or may give receipts under an old epoch | An acknowledged write aborts |
| No fence; or the fence is checked before the put is stored, not after | The same |
| Commit from one copy | A visible write has no copy |
| Abort only if all three lack it | One dead server blocks the verdict |

The first version passed 500 simulation seeds with 95,000 intent requests and 46,500 probes, one run of `blindfs chaos`, and five power
losses of all servers on separate machines. Only 205 of those probes were fences, so aborts were covered mostly by scripted tests.

## Measured

**One writer** of `small-write`, on one busy VM with 32 vCPUs; three alternating runs of 6 s:

| | p50, ms | p99, ms | Sequential steps | Messages |
| --- | --- | --- | --- | --- |
| Put, then commit | 3.25, 3.42, 3.41 | 8.0, 8.0, 6.9 | 2.5 | 9.1 |
| Parallel | 2.20, 2.12, 2.45 | 5.9, 7.1, 18.3 | 1.5 | 9.0 |

**4,500 clients** of `mixed`, on 5 metadata, 40 storage and 12 client VMs. Each cell is one run. The machines became slower between the two
versions, so only rows of one version compare.

| Version | | Closed loop, mutations/s | At 20,000/s: p50 / p99, ms | Steps |
| --- | --- | --- | --- | --- |
| First | Put, then commit | 44,100 | 22.7 / 60 (a build without intents) | 3.1 |
| | Parallel | 39,800 | 27.4 / 96 | 2.5 |
| | Parallel, 4 Raft entries in flight | | 27.5 / 105 | |
| Second | Put, then commit | 39,900 | 36.6 / 105 | 3.2 |
| | Parallel | 37,100 | 34.4 / 110 | 2.5 |
| | Parallel, 4 Raft entries in flight | | 31.1 / 109 | |

I had treated resolution as recovery. Without any fault it ran 2,400 times a second: a load of a map region waited for every intent in
4 MiB, and each probe returned the fragment to the leader. In the second version such loads took intents as predictions, probes carried
no blocks, and files with other writers got no intents. That halved the resolutions. The rest are probably reads of other clients' popular blocks,
which must wait for a probe and a Raft round. The p99 of reads at saturation was 210 ms against 106.

The second wrong guess was that verdicts travel for free. A client with 4 mutations/s on several shards often has no next commit in time:
verdicts sent alone added 9% to the commits. At 20,000/s the metadata servers used 562 µs and 10.9 packets per mutation, against 502 and 9.8.

So the design hides the put, whose handler takes 1 ms on machines with room, and adds work to the commit, whose handler takes 16 ms on
machines near their limit. The program without logic had no verdicts to deliver and no intents to resolve.

## What it costs in faults

- **One case cannot be decided.** The client has crashed, one server is dead, a second has restarted and lacks the fragment, and so does the
  third. That looks the same as an acknowledged write whose only copy is on the dead server. Its blocks then stay blocked until that server
  returns or an operator drains it, which breaks P4. A power cut that takes the clients and destroys one server is enough.
- **Two lost disks give old data, not an error,** if they are lost before the verdict and the third server lacks the fragment.
- **A failed write changes mtime and the ETag,** because its intent has taken a generation.

## Decision

Removed. It makes a lone writer about 1.5 times as fast, but costs 7% of the peak, 1,400 lines and the three cases above. A distant client
gains nothing, because the [relay](relay.md) already commits in one round trip. Using intents only while the leader is idle might keep
the gain without the loss of rate, but not without those cases, and was not tried.

The Raft log keeps 2 entries in flight. With 4, one pair of runs showed no change and the other a median 10% lower, which is how much the machines
drifted. Neither improved the p99, and 4 was not measured without intents.
