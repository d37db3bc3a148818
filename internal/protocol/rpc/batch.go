package rpc

import "time"

// A write costs each side a system call and the receiver a wakeup, however many frames it has. So a pool without an executor
// can hold requests back, but only when more are about to follow (journal/wakeups.md).
const (
	// maxBatchDelay bounds how long a request waits for others.
	maxBatchDelay = time.Millisecond
	// maxBatchSize is the payload from which a batch is written at once.
	maxBatchSize = 3 * minBufferSize
)

// EnableBatching makes the requests to servers of role wait, for at most 1 ms, while they are fewer than
// the calls in flight on their connection. The load thus sets the size of the batches, and the first two
// concurrent calls never wait. It is meant for servers that have no long-running methods.
func (p *Pool) EnableBatching(role Role) { p.isBatching[role].Store(true) }

// requestBatch counts the requests that a clientConn has queued without a flush. Its mutex guards it. The
// count may be too high, because any write takes the whole queue, which only ends the batch early.
type requestBatch struct {
	count, size int
	timer       *time.Timer
}

// addToBatch takes the payload size of a queued request.
func (c *clientConn) addToBatch(size int) {
	c.mutex.Lock()
	c.batch.count++
	c.batch.size += size
	isComplete := c.takeCompleteBatchLocked()
	switch {
	case c.batch.count != 1:
	case c.batch.timer == nil:
		c.batch.timer = time.AfterFunc(maxBatchDelay, c.flushBatch)
	default:
		c.batch.timer.Reset(maxBatchDelay)
	}
	c.mutex.Unlock()
	if isComplete {
		c.sender.flush(0)
	}
}

// flushCompleteBatch is called after each response.
func (c *clientConn) flushCompleteBatch() {
	c.mutex.Lock()
	isComplete := c.takeCompleteBatchLocked()
	c.mutex.Unlock()
	if isComplete {
		c.sender.flush(0)
	}
}

func (c *clientConn) flushBatch() {
	c.mutex.Lock()
	c.batch.reset()
	c.mutex.Unlock()
	c.sender.flush(0)
}

// takeCompleteBatchLocked reports whether the caller must flush.
func (c *clientConn) takeCompleteBatchLocked() bool {
	sentCount := c.calls.count - c.batch.count
	if c.batch.count == 0 || c.batch.count < sentCount && c.batch.size < maxBatchSize {
		return false
	}
	c.batch.reset()
	return true
}

func (b *requestBatch) reset() {
	b.count, b.size = 0, 0
	if b.timer != nil {
		b.timer.Stop()
	}
}
