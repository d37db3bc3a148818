# Transport: plain framing, with the write on the caller's goroutine

## Problem

A small write makes at least four calls (three puts and a commit), and Raft adds more. An estimate
from measured building blocks put RPC at two thirds or more of its CPU time. The traffic has two
shapes: 9,000 clients with about one call in flight per connection, and a few server-to-server or
benchmark connections with hundreds. Beyond speed, a Raft loop or a 2-of-3 put must never block on a hung
peer, and a call that waits in a combining queue for seconds must not be taken for a dead server.

## Method

A throwaway program: two processes on loopback, GOMAXPROCS=4 each, GOGC=400, mutual TLS 1.3, a 4 KiB
request and a 64-byte reply that is checked against the request. gRPC 1.85 had the same vtprotobuf codec and
windows of 8 and 32 MiB; "stream" is one bidirectional stream per connection with one message per call.
Variants alternated in runs of 0.7 s on a 32-vCPU AMD EPYC VM with Go 1.26.8. Cells are median (range).
CPU is client plus server, in µs per call.

**The VM was busy (load 6 to 49).** CPU per call was much steadier than throughput. Compare only within a
table, and take differences under 15% for noise.

## Against gRPC

5 runs each, with the shipped write policy and an inline handler.

| Connections x in flight | RPC | 1000 calls/s | p50 µs | CPU |
|-|-|-|-|-|
| 1x1 | framing | 6.4 (5.0-9.9) | 136 | 223 (149-295) |
| | gRPC stream | 3.5 (3.2-4.1) | 272 | 438 (346-454) |
| | gRPC unary | 2.0 (1.9-2.0) | 461 | 736 (685-803) |
| 1x256 | framing | 83 (81-96) | 2965 | 43 (38-46) |
| | gRPC stream | 92 (87-102) | 2626 | 52 (48-55) |
| | gRPC unary | 39 (38-47) | 6075 | 145 (126-150) |
| 256x1 | framing | 102 (98-108) | 2193 | 73 (69-74) |
| | gRPC stream | 68 (64-75) | 3314 | 109 (101-111) |
| | gRPC unary | 36 (33-39) | 6148 | 195 (187-206) |

Server heap and stacks per idle connection, over 256 connections: framing 18 KiB, unary 63, stream 74.
With 1 MiB requests at 1x4 (3 runs), CPU was 3,235 for framing, 5,425 for unary and 5,389 for the stream.

We chose framing. It uses less CPU in every shape, and it wins most where the customer's traffic is. The gRPC
stream matches or beats its throughput at 1x256, but a stream would still need our own call IDs, deadlines
and liveness, and its send blocks on flow control.

## Against gRPC at 30 ms

`experiments/transport` of commit `383164a`, with `internal/protocol/rpc` itself, on [a link](coordinator.md#method) that delays
and limits real packets. One new connection per variant, and ranges of 3 alternating runs on 6 shared vCPUs.
The last row leaves the windows to gRPC's own estimate.

| | Connect and call, ms | 1x1, p50 ms | 1x64, calls/s | 1 MiB at 1x4, MiB/s | The same at 1 Gbit/s |
|-|-|-|-|-|-|
| framing | 95-116 | 31.5-31.9 | 1,418 | 5.6 | 62-75 |
| gRPC stream | 128-133 | 31.7-31.8 | 1,420-1,433 | 5.6 | 43-73 |
| gRPC unary | 127-136 | 31.7-32.9 | 1,404-1,421 | 5.6 | 47-70 |
| gRPC unary, default windows | 126-139 | 31.7-32.0 | 1,413-1,419 | 5.6 | 58-81 |

All but the last column are at 50 Mbit/s, which every variant fills. Framing gains only one round trip per
connection, three against four. gRPC's default windows did not limit bulk transfers.
So the choice rests on the CPU time above.

## Each optimization by itself

3 runs each. The reference is the first version, which wrote inline below 8 calls in flight. Cells are CPU.

| Variant | 1x1 | 1x12 | 1x256 | 256x1 |
|-|-|-|-|-|
| First version | 257 (227-271) | 80 (77-82) | 48 (47-54) | 72 (70-73) |
| Always hand the write to a goroutine | 368 (335-378) | 82 (79-89) | 36 (35-37) | 75 (68-76) |
| Always write inline | 254 (230-260) | 76 (71-83) | 51 (50-55) | 72 (68-72) |
| A goroutine per request (`Handle`) | 400 (374-415) | 121 (112-126) | 54 (48-60) | 77 (74-78) |
| One write per TLS record | 257 (198-275) | 79 (75-80) | 55 (48-62) | 71 (68-72) |
| `RawSyscall` for the write | 246 (216-258) | 79 (72-80) | 50 (44-51) | 73 (72-73) |
| `Gosched` before a background write | 241 (240-264) | 76 (75-79) | 49 (48-51) | 72 (72-73) |

- **The inline write** saves 30% of the CPU and 48 µs of p50 (206 to 158) at 1x1. It saves nothing on a
  saturated machine, where no CPU has to be woken.
- **The inline handler** saves 36% and 63 µs at 1x1.
- **One write for several TLS records** was expected to matter for bulk data. It did not: 3,235 against
  3,446 for 1 MiB, with overlapping ranges and no more throughput. The buffer beneath TLS stays, because
  without it an inline write can block, and crypto/tls cannot resume after a partial write.
- `RawSyscall` and `Gosched` gained nothing beyond noise and were not adopted.

## A wrong guess: calls in flight predict a burst

The first version reached 60,000 calls/s at 1x256 and lost to the gRPC stream's 82,000. A server whose
handler answers at once never sees more than one call in flight, however many wait in the socket, so it
made a system call per reply. We tried the time since the last write as the signal. "Group commit" means
that one goroutine collects requests, sleeps 250 µs and answers them all. 3 runs each; cells are CPU.

| Hand the write to a goroutine | 1x4 | 1x12 | 1x256 | Group commit 1x256 | Group commit 16x4 |
|-|-|-|-|-|-|
| Never | | | | 66 | 83 |
| Always | 114 | 71 | 33 | 33 | 76 |
| From 8 calls in flight | 113 | 68 | 46 | 33 | 82 |
| Within 20 µs of the last write | 126 | 75 | 35 | 34 | 92 |
| From 8 calls, or after 4 such writes | 116 | 84 | 35 | 32 | 83 |
| **From 8 calls, or after 12 such writes** | 108 | 77 | 36 | 32 | 84 |

Time alone is about 10% worse for short bursts, where it pays for both an inline write and a handoff. The
call count alone misses pipelining. The last rule was shipped, until [batched responses](wakeups.md) replaced its count of writes. It is not free: at 1x12 it gave 25,000
calls/s against 33,000 for the call count alone.

Not solved: a group commit that answers many connections with one call each makes their system calls one
after another on its own goroutine. We did not measure that shape.

## Silence, slowness and loss

These options were reasoned about, and the chosen ones then tested on the simulated network.

- **A timeout per attempt** cannot tell a queued operation from a dead leader. Pings can. They are sent
  only while a call is older than 200 ms or the server is silent, and every 5 s of activity otherwise.
- **Closing a connection at the first silence** would make 9,000 clients repeat their handshakes after a
  one-second stall. So 600 ms of silence only marks the server unresponsive, callers try others beside it,
  and the connection closes after 3 s.
- **Resending on a timer** recovers lost frames, but a laptop with 40 s of fragments queued would send each
  about six times. A pong proves that everything sent before its ping has arrived, so a request is resent
  only if a ping that left a second later has been answered (`TestSlowUploadIsNotResent`).
- A ping waits behind an upload, so a server that receives for 200 ms without sending emits a pong of its own.
- **Pausing the reader** as backpressure would also stop pongs. A request past a limit is skipped and answered
  with `Overloaded` instead, which wastes its bandwidth.

One bug showed up as a test that failed once under the race detector: in TLS 1.3 a client learns of a refused
certificate only on its first read. A failed write closed the socket first, so the error was "use of closed
network connection" instead of `PermissionDenied`. A write error now leaves the socket to the reader.
