# Read leases

## Problem

A mount asked the cluster in every FUSE request. With the kernel's permission checks, `ls -lR` of 500 files sent 3,200 requests, one after
another, and as many again when repeated. [Two](mount-speed.md) [attempts](path-lookups.md) without leases each ended in an option that could give a stale
answer. Commit b99a062 removed both, `--cache-timeout` and `--prefetch-paths`, with the code that limited their damage.

A linearizable read without a message must trust a clock. So I5 now has an exception, for reads only.

## Options

Only the chosen options were built. The others were rejected by argument.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the table? | In the leader's memory. A grant is free, but a new leader does not know what is leased. It must stall every change for 2 s, or replicate a summary after all. Every proposer needs a hook, and the leader must predict which inodes a rename will touch when it applies. | In the Raft log. The state machine refuses a change of a leased object, so combiners, old clients, garbage collection and a deposed leader's entries need no rule of their own. A batch of grants costs one entry, and a recall two more. |
| When is a lease granted? | In the reply to a read. Followers serve reads, one `stat` joins two shards, and each first read would wait for a sync. | Afterwards, in the background, if the version that was read is still current. No call waits for a lease, but a read within the next round trip still misses. |
| Which inodes does a change touch? | A list for each kind of change. | Its writes are staged, and the inode keys among them are checked. |
| Who is exempt from a recall? | The holder's session. A late copy of a commit whose caller timed out would pass a lease that was acquired later. | The leases that the request names. A path that names none is recalled like any other, which is slow and not wrong. |
| Who holds a lease? | The session, which a reader may lack and a sleeping laptop loses. | A random ID per cache. |
| What does an idle holder keep? | Nothing. Each pause of 2 s would cost a whole walk again. | Its leases, suspended. Writers revoke them at once, and the next renewal lists up to 256 of those. |

`model/read_lease.pml` has one holder, one object, two leases, two terms, pauses, and lost, late and duplicated messages. It found no stale read in
26.4 million states, and one without each of 14 safeguards. It takes a renewal as one step, and has no incarnations or overlapping own changes.

## Measurements

Data and metadata requests of one `--allow-other` mount on a local cluster, in one run. The tree is a Git repository of 500 files of up to 20 KB, at depth 4.

| Command | `--leases off` | `--leases on` | Lease requests, in the background |
| --- | --- | --- | --- |
| `ls -lR`, first and again | 3,225; 3,204 | 39; 0 | 86; 5 |
| `cat` of every file, first and again | 4,611; 4,110 | 880; 0 | 16; 16 |
| `git status`, first and again | 6,220; 3,080 | 96; 4 | 30; 17 |

The tests of `internal/client/readlease` assert the rest in virtual time, at 30 ms. A recall costs the writer 30 ms, and a file that changes twice a second
is recalled once. A paused holder delays one change by under 2 s, and the next not at all. An idle holder sends no lease request in a minute.

A commit in a volume without leases makes one more cached read and one more allocation, 15 instead of 14. `BenchmarkCommit` took 9.6-16.0 µs with the check and
9.7-27.2 µs without, in four alternating runs on an overloaded machine, which resolves no difference. `mixed` and `shared-log` were not timed.

After a walk of 40,000 files, an idle mount had 54 MiB without leases and 143 MiB with them. It now trims their cache to a quarter, and has 91 MiB. Right after
the walk it had 387 MiB, against 128 MiB.

## What went wrong

- **A prediction was leased.** The first version leased the newest state that the client had of a file. After an own commit, that state is computed from the draft:
  it has the right generation, but lacks the edge block's key epoch, and can have an old length. The shard checks only the generation. 3 of 300
  seeds failed a read as corrupt, and the 16 of the quick set none. Now only a state from a reply is leased.
- **Suspension was known only to the leader.** The guess was that leaders change rarely. But they are also moved for balance, and most holders are idle, so a
  new leader waited 1.9 s for mounts that were not in use. In 2 of 300 seeds, an append with a timeout of 2 s failed in a healed cluster. Neither
  reproduced in 48 replays, so this cause is inferred. Suspension is now replicated, at two entries per shard and period of activity, and 500 seeds passed.
  A late `SUSPEND` must not outlive the next renewal, so that renewal is replicated even if the record does not look suspended.
- **A holder that died while active was never suspended,** so each new leader waited 1.9 s for it again. Now the revocation after the first wait also suspends it,
  if all of its renewals have run out. The holder does not know of that, so the leader replicates its next renewal: because it remembers its own proposal, or
  because the record is suspended.
- **A generation is not the version of a file's state.** A sweep lowers the stored block count after a large truncation or an unpin, and `st_blocks` of a
  leased sparse file stayed too high. A sweep now recalls. That alone would miss one between a read and its grant, so the request also names the count.
- **A change index is not a version within a Raft entry.** Two commands of one entry give an inode the same index. So the reply to a change starts no lease,
  unless it created the inode, and overlapping own changes cache none of their results.

## Planted bugs

Each ran against 24 seeds of `TestLeaseSeeds`. The four that it missed need a fault within a fraction of a second, and each got a scripted test.

| Bug | Failing seeds | Scripted test that catches it |
| --- | --- | --- |
| A revocation is not kept for the next renewal | 10 | |
| A new leader does not wait | 3 | |
| A lease is granted on an old version | 1 | |
| A renewal is not confirmed by a quorum | 0 | `TestLeaderWithoutQuorumRenewsNothing` |
| A renewal counts from its reply | 0 | `TestDeadHolderDelaysOneChange` |
| A lease survives an own change with an unknown outcome | 0 | `TestLateCopyOfOwnCommitIsRecalled` |
| An entry stays cached during the own change that sets it | 0 | `TestOwnChangeInProgressHidesWhatItAffects` |

## Comparison with a mount without leases

On a real cluster, a script leased a small tree on one mount, changed it, and compared all attributes, extended attributes, listings and contents with
those on a mount with `--leases off`. It found no difference.

| Changes | Conditions |
| --- | --- |
| 37 kinds of links, renames, removals, writes and attribute changes | By the holder, by another mount, and by that mount while the holder was stopped, which took at most 1.89 s |
| 229 of those, drawn at random | Each of 4 metadata servers was paused and later killed, 2 shard moves were started, and shards were added |
| 11 more, among them large truncations, `snapshot restore`, `snapshot delete`, `backup extract`, `defrag` and `volume rekey` | No fault |

After `volume delete`, a cluster administrator's mount still read a file until the purge, less than 0.5 s later. That looked like a stale lease, but the mount
without leases did the same.

## Limits

- A paused virtual machine can resume with every clock unchanged, so `--leases auto` is off under a hypervisor. A clock of the host, such as `ptp_kvm`, could
  reveal pauses. That was not tried.
