# Handshakes that hung after a restart

After a metadata server's restart, a few dozen of 9,000 clients [stalled for up to 4.5 s](overload.md#the-restarted-leaders-45-s). All stalls ended within
0.2 s of each other, 10 s after the server began to accept. That is the server's handshake timeout, so the new process was blamed. A lost reset from
the old process also fitted the time, but the end seemed too sharp for it. That was the wrong guess.

## The experiment

The two explanations differ when the delay of the restart changes. So 3,000 TLS connections redialled one server process, which got SIGKILL and was
restarted after 2 or 5 s. They ran in a network namespace of one machine, with the old handshake timeout of 20 s. A token bucket
(`tbf rate 100mbit burst 70k limit 70k`) dropped packets in bursts.

| Keepalive during the handshake | Loss | Restart after | Hung handshakes, by run | They ended, after the kill |
| --- | --- | --- | --- | --- |
| 15 s, Go's default | No | 2 s | 0 | |
| 15 s | Yes | 2 s | 82, 0, 44 | 15.05 to 15.24 s |
| 15 s | Yes | 5 s | 169, 130, 0 | 15.24 to 15.25 s |
| 1 s | Yes | 2 or 5 s | 0, 0, 107, 0, 0 | 1.05 to 1.09 s |

The end does not move with the restart, and within one run of the old code it spans at most 20 ms. Every hung handshake that I looked at began within 0.12 s of the kill.

## The cause

1. The killed process takes 0.1 to 0.6 s to exit, and its listener outlives many of its connections.
2. Those clients redial at once. In each run, 228 to 1,301 connected to the dying process, whose kernel acknowledges the ClientHello.
3. The listener closes, and resets its whole queue in one burst. A reset is never retransmitted.
4. A client that misses it has nothing to send. An established connection would ping, but a handshake waits for TCP's keepalive.

The original run was not repeated, so this shows a mechanism with its signature, and not the packets of that run.

## The fix

A dialled socket sends keepalive probes after 1 s until its handshake ends. A live kernel answers them however busy its process is, so a
slow server loses no handshake. Unlike the redial's timeout of 2 s, this also covers a client's first connection. That timeout stays, for a
peer that acknowledges and never answers. A delay before the first redial was rejected, because no fixed delay covers the exit of a large process.

Both have a test on real sockets that fails without them. To lose one reset without privileges, the test sets `IP_MINTTL` on the client's socket.
