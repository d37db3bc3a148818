# known6, rev3: a recovered panic leaves a mutex locked

**Found by** the project's own check of its promises (the queue), and a model reviewing the design (a Raft group).

**Symptom.** A handler panicked under a mutex. The RPC layer recovered, and the server neither answered nor exited, so nothing restarted it.
The FUSE library and `net/http` recover in the same way.

**Options.**

| Option | Verdict |
| --- | --- |
| `defer` every unlock | The server would continue on half-changed state. |
| End the process after any panic | A request that panics in its validation would stop each server that it is sent to. |
| Audit the critical sections | The servers have about 70 without `defer`, and the next one would be missed. |
| **A mutex that a panic does not unlock** | Chosen. |

**Fix.** The servers' shared state is under `failstop.Mutex`. After a recovered panic, a goroutine that waits 5 s for one ends the process. The caller has
its `Internal` error by then, which it does not retry. A panic outside a critical section still fails only its call.

- A file's queue is only in memory, and its clients would bring the same operation to the next leader. So a panic discards that queue and fails its calls.
- A mount and `serve webdav` end at once.
- The key-value store and the session table keep `sync.Mutex`, because a read error unwinds through them as a panic. A panic in an update already fails the database.

**Cost.** One atomic load per lock and one `recover` call per unlock; not measured.

**Tests.** `TestOnlyPanicUnderMutexEndsProcess`, `TestRecoveredPanicInGroupEndsProcess`, `TestPanicDiscardsOnlyItsQueue`, `TestOnlyUnexpectedPanicEndsProcess` and
`TestPanicOfRequestIsNotRecovered`. No trigger of a panic is known in the real programs, so none was run.
