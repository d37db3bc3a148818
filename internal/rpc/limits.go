package rpc

import "sync/atomic"

// Limits on memory. A queue limit is checked before a frame is added, so it can be exceeded by one
// frame per concurrent sender.
const (
	// maxConnCalls and maxConnRequestBytes bound the requests in flight on one connection.
	maxConnCalls        = 16 << 10
	maxConnRequestBytes = 128 << 20
	// maxServerCalls and maxServerRequestBytes bound the requests in flight from all callers of one
	// role. Roles are counted separately, so that clients cannot starve replication.
	maxServerCalls        = 256 << 10
	maxServerRequestBytes = 1 << 30
	// maxServerConns includes connections that are still in their handshake.
	maxServerConns = 64 << 10
	// reservedDescriptors covers a server's open files and outgoing connections. A server stops if it
	// cannot open a file, so accepted connections must not use them.
	reservedDescriptors = 2048

	// maxClientQueuedBytes and maxPoolQueuedBytes bound unsent requests.
	maxClientQueuedBytes = 32 << 20
	maxPoolQueuedBytes   = 256 << 20
	// maxConnResponseBytes and maxServerResponseBytes bound unsent responses.
	maxConnResponseBytes   = 128 << 20
	maxServerResponseBytes = 1 << 30
	// guaranteedQueuedBytes is available to a connection even when the limit of its Pool or Server is
	// reached, so that hung peers do not stop the traffic of the others.
	guaranteedQueuedBytes = 2 * coalesceSize
)

// getMaxConnCount returns how many connections a process with descriptorLimit descriptors may accept.
func getMaxConnCount(descriptorLimit uint64) int64 {
	return int64(min(descriptorLimit-min(reservedDescriptors, descriptorLimit/2), maxServerConns))
}

// usage counts requests in flight.
type usage struct {
	calls, bytes atomic.Int64
}

// tryAcquire adds a request of the given size, unless that exceeds a limit.
func (u *usage) tryAcquire(size int, maxCalls, maxBytes int64) bool {
	calls, bytes := u.calls.Add(1), u.bytes.Add(int64(size))
	if calls > maxCalls || bytes > maxBytes {
		u.release(size)
		return false
	}
	return true
}

func (u *usage) release(size int) {
	u.calls.Add(-1)
	u.bytes.Add(-int64(size))
}
