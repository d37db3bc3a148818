# Shards that store their own blocks

**Built, measured and removed.** Commit e5cb434 has the prototype: about 320 lines, without tests.

## Problem

A small write is replicated twice in a row: its blocks among three storage servers, and then its commit among the metadata servers. A program that
sent only the messages, with no logic, made 105,600 mutations/s with both in one round on the storage machines, against 58,400 with cached maps.
The condition was set beforehand: a second data path ships only if it is 1.5 times as fast as the default and passes the same fault tests.

## Options

- **Default.** Separate metadata machines, with [cached maps](cached-maps.md) and [one upload](one-upload.md).
- **Colocated.** A metadata process beside each storage process, with `--replicas 3`. It needs no new code.
- **Fused.** Both servers share a process, and all stripes of a file are on the three servers of its shard. A commit of up to 64 blocks carries them
  into the Raft entry. Each replica that applies it passes them to its own store, which serves them from memory until a flush every 20 ms. A lookup
  returns the blocks with the map, so the client predicts no maps. Larger transfers use ordinary puts and gets.

```sh
export BLINDFS_FUSED_SHARDS=15   # in every server and client
blindfs cluster init --dir D --shards 15 --replicas 3 --placement-groups 510 --meta ... --storage ...
blindfs meta init --config D/nodes/meta-1/server.toml
blindfs fused D/nodes/meta-1/server.toml D/nodes/storage-1/server.toml
```

## Measured

One binary, the prototype on top of `dcdb021`, ran on 15 server VMs with 4 cores and 4 client VMs with 8 (AMD EPYC). The default had 3 metadata machines with 6 shards, and 12
storage machines. The others ran both roles on all 15. Traffic passes through tunnels in user space, a round trip takes about 3 ms, the machines' speeds differ, and steal time reached 26% on one.

Each cell has three alternating runs, each on a new cluster. The first three rows are consecutive phases of one closed loop of `mixed`, 18 to 20 s each, with 1,500 clients, 6,000 files of 1 MiB and
1,200 shared logs. The last row is a separate run of 20 s, with uniform offsets and 20% of the files shared. Every read was verified and all data was read back: no error and no wrong answer.

| Mutations/s | Default | Colocated | Fused | Fused / default |
| --- | --- | --- | --- | --- |
| `mixed` | 20,900; 23,000; 22,200 | 19,000; 20,000; 20,700 | 25,000; 30,500; 28,000 | **1.20; 1.33; 1.26** |
| Beside 600 appends/s to one log, from 600 more clients | 19,400; 23,100; 22,200 | 19,000; 19,600; 19,200 | 26,500; 28,400; 26,500 | 1.37; 1.23; 1.19 |
| Also with one storage machine's servers killed | 18,300; 22,700; 22,200 | 18,400; 18,400; 18,400 | 24,000; 26,500; 24,100 | 1.31; 1.17; 1.08 |
| 32 clients, 128 files of 32 MiB | 2,010; 1,770; 1,960 | 1,780; 1,730; 1,620 | 2,510; 2,900; 2,990 | 1.25; 1.63; 1.53 |

| Latency, ms | Default | Colocated | Fused |
| --- | --- | --- | --- |
| `mixed`, p50 | 54; 48; 51 | 61; 55; 56 | 34; 28; 31 |
| `mixed`, p99 | 137; 131; 128 | 158; 149; 143 | 204; 196; 203 |
| `mixed`, longest | 338; 361; 356 | 473; 530; 372 | 906; 859; 1,168 |
| The log, p50 | 91; 67; 77 | 70; 91; 69 | 33; 45; 52 |
| The log, p99 | 181; 120; 122 | 128; 148; 111 | 68; 110; 90 |
| After the kill, p99 | 183; 150; 128 | 173; 171; 171 | 224; 290; 277 |
| After the kill, longest | 914; 540; 498 | 1,372; 932; 992 | 1,398; 1,421; 1,091 |
| 32 clients, p50 | 12.5; 13.7; 12.9 | 14.1; 14.4; 14.1 | 8.8; 7.8; 7.8 |
| 32 clients, p99 | 29; 33; 30 | 34; 34; 35 | 22; 18; 16 |

A percentile is the median over processes and seconds. In the default's third run, one of 12 processes began to measure 8 s late. With 32 clients the processes began up to 3.5 s apart, and the
first fused run preceded its pair by 11 minutes. The killed server was not evicted within a run, so no repair was measured. Sequential transfers were not timed.

| Per mutation in the first row, medians | Default | Colocated | Fused |
| --- | --- | --- | --- |
| Sequential steps, over all three phases | 2.8 | 2.9 | 1.7 |
| Packets: clients, servers | 11.3, 20.3 | 12.0, 24.1 | 6.8, 9.6 |
| CPU, µs: clients, servers | 570, 960 | 610, 1,210 | 410, 930 |
| Device writes, kB | 60 | 58 | 94 |

**The messages fell as predicted, and the servers' CPU time did not.** The program without logic had halved that too. It writes a block once per replica, where the prototype writes it to the Raft
log and again to the store. I took no profile, so that explanation is a guess, and I did not find why the tail is longer. Servers were about 70% busy in all three designs.

Colocation alone loses about 10%. It keeps every step and adds packets, probably because 15 shards batch less than 6.

The comparison has a bias in each direction. The default had one metadata machine for 4 storage machines, where the [large cluster](scale.md) has one of twice the size for 16 and is limited by them.
The ratio may be higher there, and the prototype is untuned. But it also omits work that correctness needs.

## What it would still need

- **P1: it loses committed writes.** On one machine I killed all three servers at once, three times per run, under `mixed`. Two of three fused runs then had blocks that no replica could supply; the default
  passed three of three. Nothing orders the shard's applied index after the store's flush, and a replay drops blocks until the storage server has a placement map. The applied index and log truncation
  must wait for the store. A replica that installs a snapshot gets no blocks, so it must not count as a copy until it has fetched them. A full store must refuse a commit before the proposal, since Apply cannot.
  After this result I did not run the simulation or `chaos`.
- **P2, P3:** the commit check and block authentication are unchanged. But metadata servers are trusted for order, and every storage machine would now be one. A modified storage
  machine could serve an old map with its old blocks, which today it cannot.
- **P4:** sessions and leases are unchanged. Every machine's failure now costs an election.
- **P5:** nothing that I can see. A leader receives the same sealed blocks as through the [relay](relay.md).
- **Repair:** the prototype moves no placement group. A shard and its groups would have to move together, from two sources instead of from many peers.
- **Placement:** a file is limited to the space and bandwidth of three machines. Striping it further brings back the put before the commit, or needs a transaction across shards. Shards would have to be balanced
  by bytes and failure domains, and their count could not change as it does now. A shard's 5 replicas would become 3, unless blocks get 5 copies.

## Decision

Removed. It gains 1.2 to 1.3 times at the peak, with a p99 1.5 times as long, and fails the first crash test. It reaches 1.5 times only under light load, where the saved step
is all that counts. Colocation needs no option, and gains no speed.
