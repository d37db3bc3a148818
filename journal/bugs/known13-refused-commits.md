# Refused commits reveal the size of an append (open)

**Found by** the model that wrote [the limit on drafts](../length-oracle.md), which describes the cause. `TestRepeatedAppendDoesNotRevealTheRecordSize` shows it as an expected failure.

## The attempt

Commit `ba93bab` allowed each append one draft and no copy for a combiner, and the next commit reverted it. A call then reveals only the bit that a commit
must reveal, and that test passed. But one lost lease or conflict uses up the draft, and appends no longer share commits:
`TestAppendOutlastsSixLostLeases`, `TestTrapFastClientsStarveTheQueue` and `TestContendedAppendsShareGenerations` failed,
among others. An application that repeats the call still reveals a bit each time.

## No fix exists in this format

Every released client refuses a state whose block count is not `length / 4096 + 1` (`seal.FileKeys.OpenLength`). An append is atomic, so the request that
commits it names that count, before the client knows the outcome. A modified server can answer exactly as an honest one does after a failover during which another
client has appended. If the client drafts again, it reveals the bit for the new base. If it does not, an honest failover fails the append, and the
application's next call, which the client cannot tell from a new record of the same size, reveals that bit.

A format that allows one spare block would escape this: every draft names the larger count, and a second commit trims it. Released clients would
report such a file as corrupt, and feature levels do not cover clients. It was not built.

## Review of the uncounted uploads

A model that had not written `deferred_disclosure.go` read it against the limit, and found no further disclosure. The drafts of an append of `k` whole blocks have
`k + 1` or `k + 2` blocks. A prefix has 2 fewer than the last counted draft, so it is a function of what servers have seen, and it never includes the edge block. Whether
to defer depends only on that count, the number of attempts and the lease. An append thus makes up to 38 attempts, of which 6 reveal a bit.

## known13-edge (fixed)

`draft.mergeBlock` ignored an unreadable edge block if the write covered all of its bytes. So an append succeeded without that block only if the length was a multiple of 4,096,
which servers that withhold the block could observe. A write now always requires it. So a write can no longer replace a lost edge block; a truncate to a block boundary, `put` and `backup extract` can.
`TestAppendWithoutEdgeBlockDoesNotRevealAlignment` failed before.
