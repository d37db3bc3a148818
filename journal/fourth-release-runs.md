# The speed of the fourth release

## The question for many machines

Do 80 storage and 5 metadata servers hold 40,000 mutations/s from 9,000 clients, 2,000 of which append to one log, through failed servers and a power loss?
The target is no error or wrong answer, the log under 2 s behind while a quorum exists, and a clean `fsck`.

One 32-core machine cannot answer it: it completes about half that rate, its loopback loses no packet, and killing a process keeps the page cache.
[The last run at this size](scale.md#the-third-30-minute-run) had a log that was 222 s behind, and [the remedy](log-recovery.md) has run only in the simulation and on one machine.
That run's five metadata machines had no reserve, and 24 client machines were needed for their packet rate. So the cluster is the same, with one small machine for `status` and `fsck`.
