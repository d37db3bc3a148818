# pub1: with one silent name server, nothing connects

**Found by** a model trying other systems' bug reports.

**Symptom and cause.** Every command failed after 30 s. The dial's timeout of 5 s included the lookup, and the resolver asks its second name server after 5 s.
Each new dial started again with the first.

**Fix.** A lookup has 30 s and outlives its dial, so the next dial takes its result (`internal/protocol/rpc/resolver.go`). A dial that knows earlier addresses waits 1 s for
new ones. A longer dial timeout would have slowed the detection of dead hosts.

**Cost.** After a host's address has changed and while lookups are slow, one dial goes to the old address.

**Tests.** `TestLookupOutlivesTheDialThatBeganIt`, `TestDialTriesEachAddressOfAHost`.
