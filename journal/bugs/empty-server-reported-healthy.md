# An emptied server was reported healthy before its disk stopped counting as empty

**Found by** a model fixing disk1, as an intermittent failure of `TestNoSingleServerDamagesTheOthers`.

**Symptom.** After `status` was healthy, a power loss and one more empty disk left the cluster waiting for `force-rejoin`: "a majority started on empty disks".

**Cause.** A server was caught up once its replicas were, and wrote its membership file a survey later.

**Fix.** It is not caught up until that file is written.

**Cost.** `status --wait` returns up to one survey later.

**Test.** `TestCaughtUpServerNoLongerCountsAsEmpty`.
