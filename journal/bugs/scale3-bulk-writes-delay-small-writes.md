# scale3: large puts queue ahead of small ones on a slow disk

**Found by** a model testing at full size.

**Symptom and cause.** Small writes took up to 16 s. A writer needs two copies, so a slow server queued the third ones up to 1 GiB, in the order of arrival.

**Fix.** Large puts wait outside the drive's log, and are refused once their session's first has waited for 2 s and [the queue is long](lim3-refused-fragment-starves.md) ([admission](../admission.md)). Repair supplies those copies.

**Cost.** A drive that is too slow has fewer third copies until it has caught up. It no longer counts as stalled only for its queue of large puts.

**Test.** `TestSmallPutsOvertakeLargeOnesOnSlowDisk`, which also checks that every block gets three copies.
