package rpc

import "sync/atomic"

// Traffic holds the totals of a Pool, without pings and TLS.
type Traffic struct {
	// MessageCount counts a response together with its request.
	MessageCount, ByteCount int64
	// StepCount is the length of the longest chain of calls in which each started after the previous one was
	// answered. It is a logical clock, so its increase during an operation counts the sequential round trips.
	StepCount int64
}

// Add returns the sum of t and other.
func (t Traffic) Add(other Traffic) Traffic {
	return Traffic{t.MessageCount + other.MessageCount, t.ByteCount + other.ByteCount, t.StepCount + other.StepCount}
}

// Sub returns the increase from earlier to t.
func (t Traffic) Sub(earlier Traffic) Traffic {
	return Traffic{t.MessageCount - earlier.MessageCount, t.ByteCount - earlier.ByteCount, t.StepCount - earlier.StepCount}
}

type trafficCounters struct{ messageCount, byteCount, stepCount atomic.Int64 }

// GetTraffic returns the totals since the pool was created.
func (p *Pool) GetTraffic() Traffic {
	return Traffic{p.traffic.messageCount.Load(), p.traffic.byteCount.Load(), p.traffic.stepCount.Load()}
}

// recordRequest returns the step that the call belongs to.
func (c *trafficCounters) recordRequest(payloadSize int, isOneWay bool) (step int64) {
	messageCount := int64(2)
	if isOneWay {
		messageCount = 1
	}
	c.messageCount.Add(messageCount)
	c.byteCount.Add(int64(headerSize + payloadSize))
	return c.stepCount.Load() + 1
}

func (c *trafficCounters) recordResponse(payloadSize int, step int64) {
	c.byteCount.Add(int64(headerSize + payloadSize))
	c.stepCount.CompareAndSwap(step-1, step)
}
