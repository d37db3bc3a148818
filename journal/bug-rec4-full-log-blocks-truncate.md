# rec4: a shared log without space cannot be truncated

**Found by** a model that checked recorded histories.

**Symptom.** Once 2,000 distant appenders had filled the quota, a truncate timed out, and appends failed with "outcome unknown" instead of `NoSpace`. In simulation, full storage servers had the same effect.

**Cause.** Each append took a lease and a round trip only to be refused, and the truncate waited behind all of them. Refusals did not count as progress of the queue.

**Fix** (`combine/no_space.go`). A batch of over 32 operations whose commit is refused is sealed again for batches an eighth as large, so the remaining space fills quickly. When a single append is refused
and over 32 operations wait, the leader tells the waiting appends its block count. Each client fails its append if that can need as many blocks, and otherwise submits it again.
Writes and truncates keep their positions. A refusal counts as progress, and the next candidate is then the oldest waiter.

**Rejected.** Letting the combiner commit the prefix that fits: with records of known sizes behind an append, the length of that prefix reveals the append's exact size.
Letting each client compare its exact size with the free space: that is one of its six drafts.

**Cost.** In such a queue, an append can get `NoSpace` although it would have fitted, by less than one block. Splitting can cost an append two copies.

**Tests.** `TestFullLogCanBeTruncated`. `TestAppendBurstFillsQuota` fails without the splitting, and `TestRefusedAppendsDoNotFailSmallerOnes` guards against refusing too much.
