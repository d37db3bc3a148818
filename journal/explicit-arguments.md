# Handles instead of context values

**Problem.** Sixteen `context.Value` keys carried conditions, a descriptor's write history, a lock scope, a mutation ID and the like.
A call site did not show which of them it had. They also reached steps that they were not meant for, so further functions removed them again
(`WithoutGuard`, `WithoutMutationID`). `blindfs write` ended its name check by replacing its file's context, which nothing at that line said.

| Option | Result |
| --- | --- |
| A `Preconditions` parameter on each of about 20 mutating methods | An omission cannot compile, but most callers, and nearly all tests, would pass the empty value. Not built. |
| An immutable handle that shares the volume's caches | Chosen for the client: `volume.Require(client.Preconditions{...})`, `ForbidRecovery`, and the argument of the callbacks of `ChangeIf` and `ChangeWithin`. The receiver shows the checks. An open file of the SDK derives its handle once. |
| A required parameter | Chosen where callers are few: the `session.Guard` of each operation, the `*rpc.Mutation` of each proposal, and the lock scope of `buffered.File`. `AcceptAnySession` and `NoMutation` name an omission. |
| Asking afterwards | Chosen for a command's partial effects: `metaclient.Client.HasMutated` and `Issuer.HasEffect`. |

A handle has one hazard that a context lacked: a background task that captures it inherits its conditions. Spare files and cached files therefore
refer to the root handle. A callback that mutates through the outer handle still compiles; the linter reports its unused parameter.
A missing lock scope means every lock, so that omission fails more calls, never fewer.

One behaviour changed: `Defragment` and the reseals of `Rekey` no longer fail after a lost lock. They change no plaintext, and background merges never did.

## Reservations stay separate

One fair wait queue was to replace the three reservation tables and the freeze delay. From reading them, it would delete no code:

- The three tables are already instances of one type of 77 lines, `reservation.Table`. They differ in their key and in which requests wait: changes of
  an inode, lock requests, or freezes. One table would need a mode and a conflict matrix to keep them apart.
- The freeze delay (53 lines) ends with the queue lease that owns it, and lasts 2 to 8 lease timeouts instead of 1 to 5. In a table it would need a
  release on every path that ends a lease, and a timeout parameter.
- A request waits for at most one reservation, which bounds the delay that crashed clients cause. In a FIFO queue those delays would add up.

It was not built or measured. It becomes worthwhile with a replicated lease table, if write leases or oplocks need one.
