# hist5, bak8, cli13: a definite error although the change applied

**Found by** a model checking recorded histories (hist5), one testing backups (bak8) and one testing the SDK (cli13).

**Symptom.** Snapshot and volume calls, and `volume delete`, ended with `Unavailable` (exit 5) and took effect. A rename in flight during `Close` returned "already closed" and took effect.

**Cause.** Cluster mutations have no operation ID, and each caller had to translate a timeout itself. Only the key rotation did. `RunOperation` took every error outside a short list for the shard's recorded outcome.

**Fix.** A method is declared with `AsMutation`, and `metaclient.Call` counts the copies whose effect is unknown. While there is one, every error is `OutcomeUnknown`, a refusal included, since
that can follow from the first copy's success. A copy that never reached a connection does not count, so an unreachable cluster still gives exit 5. `RunOperation` aborts after `Closed` and `Internal`.

**What remains.** `NotLeader` is the routine redirect, but also the answer of a leader that was deposed after proposing. It makes a timeout unknown, and not a later refusal: otherwise
most "already exists" errors would be exit 6. The handlers accept a duplicate of their own success.

**Cost.** A mutation that times out in a cluster without a quorum exits with 6 instead of 5.

**Tests.** `TestDefiniteErrorMeansNoEffect`, `TestMutationOfUnreachableClusterIsUnavailable`.

## Twins

The first test covered six calls. `TestFailedCallHasNoEffect` now ends 27 calls of the SDK, and `TestExitCode5MeansNoEffect` 29 command lines, after each half round trip.
The first found nothing. The second failed before these fixes:

- `cluster resize` exited with 5 and took effect: its method, and those of `add-meta` and `move-shard`, were not declared as mutations.
- `drain` and `member revoke` exited with 5 when a later step failed. Each successful mutation now marks the command's context, and one wrapper around all commands
  turns 5 into 6 after that. `force-rejoin`, which calls servers directly, and `write` after its first 64 MiB set the mark themselves.

A wrong guess: `put` seemed to change the state, but that was the quota's count of an upload without a name. A command with several paths reports on each, as coreutils does,
so its exit code does not speak for the others.
