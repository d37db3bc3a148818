# backlog1: a small write waits behind third copies

**Found by** a model testing slow links under faults.

**Symptom.** One storage server receives at 10 Mbit/s while a client writes 5 MiB/s, and then another is killed. Writes of 64 bytes wait 36 s.

**Cause.** A put returns after two copies, and leaves the client's window. Its third copy stayed in the connection's send queue, which was bounded only
by bytes (32 MiB). Once the slow server was needed for a quorum, each call waited for all of them. A forwarder's queue had the same fault.

**Fix.** A call is redundant once its put has returned, or its forwarder has replied. When another call on the connection is 1 s old, the unsent
redundant requests ahead of it are dropped, as are those that have timed out (`rpc/redundant.go`). Repair supplies those copies, as it does after a full queue. The check runs in the
connection's tick, and a queue that delays nobody is delivered as before.

**Options not taken.** A limit on the queue's age at admission does not bound a burst, which fills 32 MiB before anything is old. Letting small frames
overtake breaks the order from which a pong proves that a request has arrived, and does not help a large put.

**Measured.** With the tester's script, on a loaded machine, the longest small write took 35.9 s before and 7.9 s after, in one run each.

**Cost.** Beside a slow server, more third copies come from repair, and so later.

**Left.** The socket's send buffer (up to 4 MiB on Linux) and the frame that is being written still precede the call. pause1 and net3 have other causes:
there the copies belong to puts that have not returned.

**Tests.** `TestSmallPutDoesNotWaitForThirdCopies`, `TestThirdCopiesThatDelayNoCallAreDelivered`, and `TestForwardedPutDoesNotWaitForThirdCopies`, which
also checks that every block gets three copies.
