// Package rpc carries multiplexed request/response calls over mutually authenticated connections.
//
// # Wire format
//
// Each side first sends the 8-byte preamble "blindfs" + format.Version, without waiting for the
// other's. Frames follow, with a big-endian header:
//
//	payload size (4) | kind (1) | method ID (2) | call ID (8) | timeout in ms, 0 for none (4)
//
// The payload of a request or response is a protobuf message. That of an error is
//
//	code (4) | redirect size (2) | redirect | message
//
// A request with call ID 0 is one-way: it gets no reply, not even an error.
//
// The two highest method IDs carry a request through one metadata server to another (forward.go). A tunnel
// carries a whole connection that way, authenticated from end to end (tunnel.go).
//
// A ping has no payload. Its pong echoes the call ID, which holds the sender's clock. A pong with call
// ID 0 is unsolicited: it shows that the server is receiving a long transfer.
//
// # Invariants
//
//   - Sending never blocks. A frame is queued, or the call fails with Overloaded.
//   - Sizes, roles and in-flight limits are checked on the header, before the payload is allocated.
//     The elements of a client's request are counted before it is decoded, and the memory of a large
//     response is reserved before it is built.
//   - The connections of one identity share one account, which cannot exhaust a limit of the server.
//   - The frames of one turn of an executor share a write, but those of a lone call never wait.
//   - A request is sent at most once; retrying is the caller's job. Overloaded means that it was not
//     executed, and Unavailable that it may have been.
//   - A call may take any time, but a server that answers no ping loses its connection.
//   - A timeout does not count the time that a call spends behind other bytes on a working link (package peer).
//   - An idle connection has no timer or send buffer. It has a goroutine only in a Pool without an executor, and on systems without epoll.
//   - An executor never waits for a peer. Goroutines do the handshakes, read the payloads above 64 KiB, and write what the kernel does not take at once.
package rpc
