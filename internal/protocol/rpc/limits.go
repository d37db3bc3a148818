package rpc

import "sync/atomic"

// Limits on memory. A queue limit is checked before a frame is added, so it can be exceeded by one
// frame per concurrent sender. Package fairshare divides a Server's connections, request memory and
// unsent responses among the identities of its callers.
const (
	// maxConnCalls and maxConnRequestBytes bound the requests in flight on one connection.
	maxConnCalls        = 16 << 10
	maxConnRequestBytes = 128 << 20
	// maxServerRequestMemory bounds the requests in flight from all callers of one role. Each counts its
	// payload, callMemory, and elementMemory for each element that it decodes to.
	maxServerRequestMemory = 1 << 30
	// callMemory covers a goroutine, a small decoded request and a small response.
	callMemory    = 16 << 10
	elementMemory = 256
	// maxAccountReservedBytes and maxServerReservedBytes bound the responses that are being built for
	// one client and for all.
	maxAccountReservedBytes = 128 << 20
	maxServerReservedBytes  = 512 << 20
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
	// maxBacklogBytes is the part of maxServerResponseBytes that connections can fill beyond their
	// guaranteedQueuedBytes.
	maxBacklogBytes = 768 << 20
	// guaranteedQueuedBytes is available to a connection even when the limit of its Pool or Server is
	// reached, so that hung peers do not stop the traffic of the others.
	guaranteedQueuedBytes = 2 * coalesceSize
)

// getMaxConnCount returns how many connections a process with descriptorLimit descriptors may accept.
func getMaxConnCount(descriptorLimit uint64) int64 {
	return int64(min(descriptorLimit-min(reservedDescriptors, descriptorLimit/2), maxServerConns))
}

// GetReservedDescriptorCount returns how many descriptors a Server's connections leave to the rest of the process.
func GetReservedDescriptorCount() uint64 {
	limit := GetDescriptorLimit()
	return limit - uint64(getMaxConnCount(limit))
}

// usage counts the requests in flight on a connection.
type usage struct {
	calls, bytes atomic.Int64
}

// tryAcquire adds a request of the given size, unless that exceeds a limit.
func (u *usage) tryAcquire(size int) bool {
	calls, bytes := u.calls.Add(1), u.bytes.Add(int64(size))
	if calls > maxConnCalls || bytes > maxConnRequestBytes {
		u.release(size)
		return false
	}
	return true
}

func (u *usage) release(size int) {
	u.calls.Add(-1)
	u.bytes.Add(-int64(size))
}
