# load2: a contended lock collapses, and stalls other volumes

**Found by** a model testing under load.

**Symptom and cause.** 400 contenders got 4 grants/s, and a `cat` in another volume took 1.45 s. Delayed acquisitions held 4 MiB of response memory each, for which
the acquisition that they waited for had to queue. Each release also woke all waiters.

**Fix.** Lock updates reserve no memory, and waiters are woken in order ([admission](../admission.md)). All 55 requests/s are granted, and the `cat` takes 0.04 s.

**Cost.** A waiter behind n others that stay blocked is woken after about log2(n) times 20 ms, instead of at once.

**Test.** `TestContendersKeepTheGrantRate`, `TestThousandsOfContendersKeepTheGrantRate`, `TestWaitersGetTheLockInOrder`, `TestResultsOfOneEntryAreBounded`.
