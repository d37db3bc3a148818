# rec4: a shared log without space cannot be truncated

**Found by** a model that checked recorded histories.

**Symptom.** Once 2,000 distant appenders had filled the quota, a truncate timed out, and appends failed with "outcome unknown" instead of `NoSpace`. In simulation, full storage servers had the same effect.

**Cause.** Each append took a lease and a round trip only to be refused, and the truncate waited behind all of them. Refusals did not count as progress of the queue.

**Fix** (`combine/no_space.go`). A batch of over 32 operations whose commit is refused is sealed again for batches an eighth as large, so the remaining space fills quickly. When a single append is refused
and over 32 operations wait, the leader tells the waiting appends its block count. Each client fails its append if that needs as many blocks, and otherwise submits it again.
Writes and truncates keep their positions. A refusal counts as progress, and the next candidate is then the oldest waiter.

**Rejected.** Letting the combiner commit the prefix that fits: with records of known sizes behind an append, the length of that prefix reveals the append's exact size.

**The first fix broke the quota's promise.** To save the clients' six drafts it compared whole blocks only, and failed every append that *could* need as many. With 500 real clients and
2,095 free bytes, all 100 appends of 20 bytes failed behind appends of 3,000. Now whole blocks fail only an append that *must* need as many. For the others the leader sends the refused
append's base, and the client compares its exact size, which counts as a draft. The leader does so from the fourth refusal on one base, when few are likely to fit, and tells each append once
unless a write or truncate waits. An append that arrived during the refused lease is not told, because space may have been freed before its call (that has no test).

**Cost.** Splitting can cost an append two copies, and each comparison one draft. An append with only one draft left does not compare, and takes a lease of its own.
The burst above takes 0.6 to 2.3 s, where refusing everything took 0.06 s.

**Tests.** `TestFullLogCanBeTruncated`. `TestAppendBurstFillsQuota` fails without the splitting, and `TestRefusedAppendsDoNotFailSmallerOnes` guards against refusing too much.
`TestRefusedAppendsDoNotFailThoseThatFitLastBlock` failed with the first fix. `TestFullLogOfSmallRecordsCanBeTruncated` has 2,000 retrying writers of mixed sizes, and
`TestSharedRefusalsCountAsDrafts` a modified server.
