# The runtime's monitor thread, and the tail on one machine

## Problem

`mixed` should hold 16,000/s at a p99 of 20 ms on one machine. **That is missed.** And at full size a storage server takes half a core for 1,500 puts and 700 gets a second.

## Method

Idle VMs with 32 AMD EPYC vCPUs, `dev up` and 512 clients. A throwaway build timed turns and the stages of each log write, and had a variable for each option. Measurements last 2 to 16 s. A figure is one run
unless several are shown. The hosts' noise is large: two runs had syncs that were two and four times as slow, and a VM's first runs also pay for the first touch of its memory.

## The monitor thread

`sysmon` took 11% of the storage servers' CPU time at 1,500 puts/s each, and a quarter of their context switches. It backs off to one wakeup in 10 ms unless it takes a processor from a system call. But a busy executor
waits only in system calls, so its time slice never ends, and every 10 ms the runtime takes its processor and starts polling again. A `Gosched` every 5 ms prevents that.
[One before each sleep](tail-latency.md#waits) had cost more than it saved. Three alternating runs, with CPU µs per mutation:

| | `7137b453` | With yields |
| --- | --- | --- |
| 3,000/s: wakeups of `sysmon` on six storage servers, per second | 12,223 / 12,885 / 12,937 | 643 / 595 / 655 |
| Storage µs | 967 / 928 / 979 | 868 / 859 / 795 |
| Metadata µs | 955 / 908 / 971 | 912 / 881 / 838 |
| 12,000/s for 14 s after 14 s: storage µs | 481 / 452 / 482 | 430 / 427 / 411 |
| p50 ms | 13.9 / 9.7 / 8.3 | 10.0 / 8.2 / 7.2 |
| p99 ms | 62 / 122 / 21 | 67 / 24 / 16 |
| Closed loop, per second | 21,768 / 22,464 / 21,453 | 23,098 / 21,749 / 25,327 |
| A lone `small-write`, per second | 377 / 446 / 408 | 374 / 423 / 457 |

| Not kept | Why |
| --- | --- |
| Yields also in goroutines that wait in the runtime | The lone write made 480 / 439 / 443 per second against 543 / 459 / 463. |
| The log's writer yields before it takes a batch | The callbacks then add large puts to a batch of small ones. `TestSmallPutsOvertakeLargeOnesOnSlowDisk` failed in 11 of 58 runs. |
| A further processor for each goroutine that blocks | A quarter of the remaining wakeups in the closed loop, but no gain in its rate or CPU time. |
| A timer slack of 1 ms for `sysmon` | It halves the wakeups, and needs `CAP_SYS_NICE`. |

## The slowest 1% at 16,000/s

These runs precede the yields. After 28 s the p99 of 12 s is 160 ms, but that of most single seconds is 16 to 24.

1. **One collection in `bench`** sets the p99. It marks for 110 to 160 ms, mostly in assists, and that second's p99 is 115 to 250 ms. Starting it early, with 12, 20 or 32 processors, does not shorten it. By
   reading the runtime, each of the 5,000 goroutines owes a minimum of scanning at its first allocation. The live heap is 1 MB per client, and flat. Real clients have a heap each. A higher memory limit would only move
   the collection out of the measurement, so it stays.
2. **Without it the p99 is about 20 ms**, of which the queue of contended files is the largest phase. Four `bench` processes with yields and further processors had 20.2 to 20.9 ms in one run, and 19.2 to 26.4 in one with
   unpaced storage servers. Two other such runs, beside a busy host or a slow disk, had over 70.
3. **The shared disk** takes 23,000 requests a second. A batch waits 0.7 ms and syncs for 0.7, and a change of segment takes 4 ms, 27 times a second over all servers. On tmpfs the p99 is 15.9 ms.
   Compaction is no longer the cause at this rate: it copies 150 MB/s beside 305 of puts.

**A wrong guess.** Early runs showed 41 to 44 ms, and 19 to 26 with two or three executors per storage server. But those baselines ran on memory that the VM had not touched. With warm memory,
more executors leave the p99 of single seconds as it is, for 50 to 100 µs more CPU time. Unpaced storage servers take about 1 ms off the median for 5 to 9% more of their CPU time, and nothing off the p99.

## The bug fixes since `1509c7b3`

In a closed loop of 5 s, `2b825fd1` made 23,316 / 24,996 / 25,783 mutations/s against 20,719 / 25,655 / 26,595. Its clients took 351 to 359 µs instead of 312 to 346, and its metadata servers 198 instead of 178 to 216.
That fits [the removal of huge pages](bugs/heap2-huge-page-advice.md), which I did not test alone.
