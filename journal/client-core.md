# One client core

## Problem

The client had three APIs. The mount and `bench` used `client.Volume`, the CLI mixed that with the SDK, and WebDAV and the transfers reached
12 hidden SDK methods through a global `func(any) any`. Path resolution and atomic replacement were in the root package, and set-ID clearing
existed twice. Because `bench` bypassed the SDK, its rates omitted a request that every SDK write made.

## Decision

`client/vfs` has three views of a volume: `Volume` by path, `Inodes` by file ID and by (directory, name), and `File`, an open handle. The root
package converts types and has the documentation. `TestFrontEndsReachVolumesOnlyThroughVFS` keeps front ends from the layers below.
Backups, `fsck` and the checkers still use `client.Volume`: they work on sealed records or below the rules.

| Choice | Rejected | Why |
| --- | --- | --- |
| Facade types are defined types, `type Volume vfs.Volume`, with one-line methods | Aliases | `go doc` would show no methods, and every `vfs` method would be public. |
| | Wrapper structs | Simulated clusters and `bench` would need a hidden constructor again. |
| The facade wraps each `fs.FileInfo` | An alias for `Attributes` | `go doc` would hide its fields. The wrapper costs one allocation. |
| `Inodes` lists its methods in interfaces | Embedding `client.Volume` | That would only rename the second API. |

## Set-ID bits without a request

Modes are sealed and in the namespace shard, so each SDK write fetched the mode first. That made three sequential requests instead of two, and made every
writer depend on one shard. It also left a race: a `chmod u+s` between the fetch and the commit kept its bit on the new contents.

| Option | Verdict |
| --- | --- |
| Cache the mode, under a read lease | A lease lasts 2 s and needs the namespace shard to renew. It is also unsafe in a paused VM. |
| Seal the generation with the mode, and hide the bits at any later one | No server change and no cost. But released clients neither write nor check that stamp, and would show set-ID bits on new contents. |
| The client of a `chmod` marks or freezes the contents | Released clients do not. |
| The namespace leader announces the change after it applies, or in parallel | No added latency, but a crash leaves a visible mode unannounced for good. |
| **The namespace leader announces it before proposing** | Chosen. |

Only the last was built. The contents' record keeps the highest announced attribute version. A commit names the version in which its writer found no set-ID
bit, and conflicts if that is lower; for a combined batch the leader supplies the lowest. The writer then reads the mode, clears it and resends the same
draft, so an append discloses nothing more.

- An announced `chmod` may never apply. A writer that finds the version behind stores an unchanged one, so that a delayed `chmod` conflicts and is announced again.
- Announcing every attribute change would give `utimens` and `chown` a second commit. Clients mark a change that keeps the mode. So servers now
  learn whether a change altered the mode, though not how. Marking only changes that add a set-ID bit would be faster, and would reveal the bit.
- A `chmod` of a regular file costs a second commit, and fails without effect while the contents' shard has no quorum.
- A near client that keeps changing the mode would starve a distant writer, which therefore reserves the inode after three conflicts. I expected that to suffice.
  It did not when each `chmod` set the setuid bit: the writer's own clearing ends its reservation, and the write lasted the test's whole minute. It now fails at the timeout.
- The mount uses the same guard for callers without `CAP_FSETID`. It fetches the mode once per descriptor, and a batch of write-back is checked at its commit.
- Below feature level 3 each write fetches the mode, as before.

Known from reading only: a `chmod` that is in flight while the cluster reaches level 3 is not announced to a handle that is opened at that moment. A `force-rejoin`
can lose an announcement or reuse a version. Both were [fixed later](bugs/setid1-write-keeps-set-id-bit.md).

## `bench`

It calls the SDK, and opens each client's own files and logs before the warm-up. Reads of other clients' files use `File.ReadAt` on a handle made
without a request. Opening those by path would turn `random-read` into a lookup benchmark, and keeping all open would take a million holds for 512 clients.
`small-files` calls `WriteFile`, which resolves its path.

| Sequential steps per operation | 2009b4a, below the SDK | Through the SDK |
| --- | --- | --- |
| `mixed`, 256 clients | 2.88 | 2.87 |
| `small-write`, 64 clients | 2.81 | 2.83 |
| `shared-log` | 1.05 | 1.05 |
| `small-files` | 3 | 4 |

Three alternating runs of `mixed` (`--warmup 2s --duration 4s --data-size 256MiB`) gave 8,103, 11,039 and 14,262 mutations/s for 2009b4a, and 7,040, 10,222 and 15,960
for this change. The 32 cores had a load average of 40 to 76 from other work, and the builds differ in more than this change, so the rates show nothing.

## Known issues

| ID | Kind | Evidence | Test |
| --- | --- | --- | --- |
| user3 | 1, fixed | A `chmod 600` after three conflicts was reverted to 644. The link now keeps its condition. | `TestPutKeepsModeThatChangesAfterRepeatedConflicts` |
| raft4-names | 1, fixed | A write through an open file sends no namespace request. | `TestOpenFileIsWritableWhileNameShardHasNoQuorum` |
