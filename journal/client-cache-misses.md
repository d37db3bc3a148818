# Where the client's CPU time goes

## Problem

The clients of `mixed` took about three times the CPU time of a program that makes the same calls and nothing else, and [two](lean-client.md) [attempts](cost-per-call.md) had found only a flat profile.
`small-files` ran at 0.84 to 0.96 times the third release's rate.

**The client is about 7% cheaper, so its share of the target is missed.** `small-files` has lost a call, and fewer mutations of `mixed` conflict.

All figures are from 12 vCPUs of an Intel guest at 2.1 GHz whose other CPUs were overloaded, with the cluster on tmpfs unless they say otherwise. Two builds are compared by running their `bench` processes
at the same time against one cluster. Two processes of one build differ by up to 2%.

## Findings

| Question | Answer |
| --- | --- |
| The floor on this guest | 139 µs per mutation at 14,000/s, against 233 to 283 for `bench` |
| Calls per mutation, with warm caches | 1.00 gets, 1.02 puts, 0.99 commits, 0.62 lookups, 0.19 submissions, 0.06 waits for a batch |
| Which could be avoided | 0.11 lookups for shared files, 0.06 hedged copies, and 0.03 submissions for a former combiner. A third of the writes find their blocks cached; I estimate that an ideal policy would give 42%. |
| System calls per mutation | 4.2 `sendto`, 8.3 `recvfrom`, 2.6 `setsockopt`, 1.7 `epoll_pwait`, 0.5 `futex`. The kernel has 22% of the samples. |
| Cryptography | XChaCha20-Poly1305 5.8%, the receipts' SHA-256 3%, TLS's AES-GCM 2.8%. Random bytes and key derivation have about 0.2% each. |
| Allocation | 14 kB more per mutation, in 100 objects, cost nothing that I could measure (266 µs against 262). It matters only through the number of collections. |
| The rest | The samples fall into 1,045 functions, and the 1,000 most frequent instructions have 47%. The top lines are first loads of an object, at about 0.2% each, which is 140 ns per call. |

So I infer that the cost is some hundreds of dependent cache misses per mutation, about a third of them inside `crypto/tls`, `net` and the scheduler. The guest has no hardware counters to confirm it.

## Kept

| Change | Replaces |
| --- | --- |
| A `progress.Context` has no mutex until it is credited or asked for `Done`. A `Waiter` registers with the enclosing ones too, and receives from one channel. | A `select`, about ten locks per call, and a child context and a timer per nested call |
| Status events precede a call's result, so the state of a metadata call or get is reused | 16% of the allocated bytes |
| A lone small frame bypasses the send queue. A tick allocates nothing. | Two locks and four atomic additions per call |
| Queued operations are sealed and opened in place | 12% of the allocated bytes |
| The block cache's entries are the nodes of its hash table | A map, and a second copy of each added block |

| Client CPU µs per mutation | Before | After |
| --- | --- | --- |
| The first three rows, two processes of 384 clients, twice | 240 / 237 | 235 / 233 |
| All five, three processes | 258 | 262 |
| All five, four processes of 256 clients | 288 / 291 | 266 / 270 |

The second comparison showed no gain, and I do not know why. The rows were not timed singly.

A forwarded put's state is reused too, which was 5% of the allocated bytes and was not timed. Allocation per mutation fell from 14.1 to 8.5 kB, so collections are two fifths rarer.

## Conflicts

About 3% of the mutations conflicted after their put and commit, and then went through the queue. They take about twice the round trips of a write, so they are candidates for the p99.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A client's first truncate of a log used the state from its opening | It enters the queue if another client committed that state, and the lookup is over 1 s old | 4.06 / 4.22 round trips per truncate | 2.85 / 2.82 |
| Four agreeing lookups were enough to predict a shared file again | Repeated conflicts suspend a file's predictions for 8 to 256 writes | 1.1% of the mutations were conflicting writes; 3.93 calls each | 0.3%; 3.95 calls |

The first row is from 512 clients, with a version that left out states from a combiner. The second is one pair of runs with 64. The machine was too busy to show the effect on the p99.

## `WriteFile` without a lookup

`WriteFile` resolved its path beside the put, so it made four calls where the third release's `bench` made three. After four new files, it now sends the creation with the entries of the directory's path as
conditions, and with the version of the directory's attributes, from which a file inherits its group. Any refusal repeats the call with a lookup.

The change index cannot replace that version: the commands of one Raft entry share it, so a `chmod` just after a creation would go unnoticed. The contents of a refused creation count against a quota
for some seconds, so a volume with a quota keeps the lookup.

| 16 clients on a shared disk, 3 s, alternating | Files/s | Client CPU µs | Metadata CPU µs |
| --- | --- | --- | --- |
| Third release | 3,283 / 4,300 / 4,554 | | |
| Before | 3,550 / 3,145 / 3,091 | 473 / 488 / 531 | 886 / 944 / 1,022 |
| After | 4,531 / 3,905 / 3,196 | 286 / 314 / 369 | 658 / 731 / 892 |

## Not kept

| Option | Finding |
| --- | --- |
| One executor reads all connections of the process | 282 µs against 263 |
| Prefetch instructions for the lines that a reflection walk finds, switched every 100 ms within one process | Against 249 µs: the connection before a read 247, before a write 246, the reader's stack 247, the caller's stack and call 246, the client's 102 lines 240, all of them 235. That is too little for assembly and for reflection into `crypto/tls`, and helps only a process with hundreds of clients. |
| Profile-guided optimization of all roles, two clusters side by side, twice | Client 293 / 288 µs against 300 / 283, metadata 226 / 246 against 259 / 231, storage 378 / 393 against 411 / 369. The build takes 9 CPU minutes. |

Only reasoned about:

- **Skipping the read that returns `EAGAIN`**, about 2%. `TCP_INQ` reports a `FIN` behind the data, but by my recollection of the kernel's source not a reset, so calls to a crashed server could wait 3 s.
- **The caller reads its own response.** That gains 5% in the floor's own program, and needs a handover of the socket for every timer, hedge and idle period.

## Wrong guesses

- I expected allocation to be expensive, because every new object is cold.
- I expected 8% from the first three changes, by their share of the profile, and measured 2%.
