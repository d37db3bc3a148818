# peer1: a disk that knows no present member blocks the cluster

**Found** by a model, in one run of the history checker.

**Symptom.** All servers restarted, meta-2 on a disk from before both of its peers were replaced. It refused meta-4 and meta-5, which waited for its report. With the founders' addresses in `client.toml`, `status` advised
`force-rejoin --lost meta-1,meta-3` at that old disk. Beside a quorum, such a server never rejoined either. A server that is merely down during both replacements has the same topology.

**Cause.** A server adopts a topology only from a member that it knows, because a metadata certificate alone must not make its holder a member. `status` took the members from a random one of the configured servers.

**Fix.**

- A server remembers its unknown callers (`consensus/unknown_peers.go`). Without a leader of group 0, it asks the storage servers, which record every added member, and adopts the topology of a caller that two of them name.
  The usual survey or barrier follows, so no rule of the rejoin changes.
- Its status lists those callers. `status`, `cluster resume` and `force-rejoin` follow them, and use the newest topology. While a member refuses another as unknown, `status` says how to end that, and names no `force-rejoin`.
  `force-rejoin` is refused while a running member is unknown to all the given servers.
- The advised `force-rejoin` listed only the holders of group 0. It now lists every server that runs, as the manual requires.

**Rejected, by reasoning.** Trusting any caller with the cluster's ID, which is self-declared. A majority of the storage servers, because the old disk lists replaced ones: in that run, two of its five had the names.

**Limit.** A server on an empty disk knows no storage server. It needs an added member in its `server.toml`, which `status` says. [peer2](peer2-reused-address-hides-member.md) and [peer3](peer3-advice-follows-earlier-cluster.md) corrected this fix.

**Tests.** `TestOldDiskThatKnowsNoPeerRejoins`, `TestOperatorIsNotLedToDiskThatKnowsNoPeer` and `TestDiagnosisListsEveryRunningServer`. On real processes, `cat` failed after 20 s with that advice, and now succeeds after 1.1 s.
