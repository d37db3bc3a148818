package rpc

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// LatencyBucketCount is the number of buckets of a latency histogram. The last has no upper bound.
const LatencyBucketCount = 19

const (
	firstLatencyBound = 62500 * time.Nanosecond
	// errorCodeLimit exceeds every errcode.Code that is counted by itself.
	errorCodeLimit = 64
)

// GetLatencyBound returns the exclusive upper bound of a bucket. The bounds double from 62.5 µs to 8.192 s.
func GetLatencyBound(bucket int) time.Duration { return firstLatencyBound << bucket }

// MethodStats holds a method's totals since its server started.
type MethodStats struct {
	Name string
	// LatencyCounts and LatencySum cover the time from a request's header to its queued reply.
	LatencyCounts [LatencyBucketCount]uint64
	LatencySum    time.Duration
	// ErrorCounts includes the requests that were refused before they reached the handler.
	ErrorCounts                 map[errcode.Code]uint64
	RequestBytes, ResponseBytes uint64
}

// methodCounters is the form of MethodStats that calls update, without locks or allocations.
type methodCounters struct {
	latencySum, requestBytes, responseBytes atomic.Uint64
	latencyCounts                           [LatencyBucketCount]atomic.Uint64
	errorCounts                             [errorCodeLimit]atomic.Uint64
}

func (c *methodCounters) recordCall(latency time.Duration, requestBytes int, err error) {
	c.latencyCounts[min(bits.Len64(uint64(latency/firstLatencyBound)), LatencyBucketCount-1)].Add(1)
	c.latencySum.Add(uint64(latency))
	c.requestBytes.Add(uint64(requestBytes))
	if err != nil {
		code := errcode.GetCode(err)
		if code >= errorCodeLimit {
			code = errcode.Internal
		}
		c.errorCounts[code].Add(1)
	}
}

func (s *Server) recordRefusal(methodID uint16, refusal error) {
	if h := (*s.handlers.Load())[methodID]; h != nil {
		h.counters.recordCall(0, 0, refusal)
	}
}

// GetStats returns the totals of every registered method, in no particular order.
func (s *Server) GetStats() (methods []MethodStats) {
	for _, h := range *s.handlers.Load() {
		c := &h.counters
		stats := MethodStats{
			Name: h.name, LatencySum: time.Duration(c.latencySum.Load()), ErrorCounts: map[errcode.Code]uint64{},
			RequestBytes: c.requestBytes.Load(), ResponseBytes: c.responseBytes.Load(),
		}
		for bucket := range c.latencyCounts {
			stats.LatencyCounts[bucket] = c.latencyCounts[bucket].Load()
		}
		for code := range c.errorCounts {
			if count := c.errorCounts[code].Load(); count > 0 {
				stats.ErrorCounts[errcode.Code(code)] = count
			}
		}
		methods = append(methods, stats)
	}
	return methods
}

// GetConnectionCount returns the number of accepted connections that are open.
func (s *Server) GetConnectionCount() int64 { return s.connCount.Load() }
