# cancel2: a lock was reserved for a waiter after its cancellation

**Found by** `TestCanceledWaiterDelaysNoOther`, which failed in 109 of 360 runs.

**Cause.** A release woke the waiter, whose goroutine reserved the file only after the cancellation had found nothing to release. Others then waited for 1 s.

**Fix.** A cancellation marks the session's ticket before it releases, and the waiter checks the mark after it has reserved.

**Test.** The same.
