package rpc

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// coalesceSize is the size of the buffers that small frames share. A larger frame has its own, is
	// encoded outside the lock, and is encrypted in the background.
	coalesceSize = 4 * minBufferSize
	// maxWriteSize is the most plaintext in one write.
	maxWriteSize = 256 << 10
	// writeTimeout ends a connection on which one write does not complete.
	writeTimeout = timing.CallTimeout
	// coalesceCallCount is the number of calls in flight from which more frames are expected to follow
	// at once, so that a goroutine handoff saves more system calls than it costs.
	coalesceCallCount = 8
)

type counter interface{ Add(delta int64) int64 }

// sender is the send queue of a connection. At most one goroutine is the writer at a time: the one
// that called flush, if that cannot block, or else a temporary one. Its owner bounds the queue.
//
// A write error closes only the sender. The reader then fails too and has the better explanation, such
// as a TLS alert, which closing the connection would discard.
type sender struct {
	// queuedBytes is the capacity of the buffers that are queued or being written.
	queuedBytes atomic.Int64
	// totalQueuedBytes is the sum of queuedBytes over all senders of a Pool or account.
	totalQueuedBytes counter
	// isPeerReceiving, if not nil, postpones writeTimeout. A kernel unblocks a write only once much of its buffer has drained.
	isPeerReceiving func() bool

	// flushHook, if not nil, postpones writes to the end of an executor's turn.
	flushHook *executor.Hook

	// conn and nonblocking are set once, by start.
	conn        Conn
	nonblocking NonblockingWriter

	mutex   sync.Mutex
	queue   []*buffer
	writing bool
	closed  bool
}

// initialize makes frames accumulate until start.
func (s *sender) initialize(totalQueuedBytes counter) {
	s.totalQueuedBytes = totalQueuedBytes
	s.writing = true
}

// setExecutor makes the frames of one turn of e share a write. It precedes flush.
func (s *sender) setExecutor(e *executor.Executor) {
	s.flushHook = e.NewFlushHook(func() { s.flushNow(0) })
}

// start writes the preamble and then, in the background, the queue. The preamble fits into any empty
// socket buffer, and leaves before the peer's is checked, so both sides can report a version mismatch.
func (s *sender) start(conn Conn) {
	s.conn = conn
	s.nonblocking, _ = conn.(NonblockingWriter)
	if _, err := conn.Write(append([]byte(magic), format.Version)); err != nil {
		s.close()
	}
	go s.drainQueue()
}

// enqueue encodes and queues a frame for the next flush; a closed sender drops it. The only error is a
// failure to encode payload.
func (s *sender) enqueue(h header, payload Message) error {
	frameSize := headerSize + h.payloadSize
	var own *buffer
	if frameSize > coalesceSize {
		own = getBuffer(frameSize)
		own.data = own.data[:frameSize]
		if err := encodeFrame(own.data, h, payload); err != nil {
			own.release()
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return nil
	}
	if own != nil {
		s.pushLocked(own)
		return nil
	}
	if len(s.queue) == 0 || s.queue[len(s.queue)-1].getFreeSize() < frameSize {
		s.pushLocked(getBuffer(coalesceSize))
	}
	tail := s.queue[len(s.queue)-1]
	end := len(tail.data) + frameSize
	err := encodeFrame(tail.data[len(tail.data):end], h, payload)
	if err == nil {
		tail.data = tail.data[:end]
	}
	return err
}

// trySendAlone is enqueue and flush for a small frame that nothing precedes, which then bypasses the queue. It does
// nothing if isSent is false.
func (s *sender) trySendAlone(h header, payload Message) (isSent bool, err error) {
	frameSize := headerSize + h.payloadSize
	if frameSize > coalesceSize || s.flushHook != nil {
		return false, nil
	}
	s.mutex.Lock()
	if s.writing || s.closed || len(s.queue) > 0 || s.nonblocking == nil {
		s.mutex.Unlock()
		return false, nil
	}
	s.writing = true
	s.mutex.Unlock()
	b := getBuffer(frameSize)
	defer b.release()
	if err = encodeFrame(b.data[:frameSize], h, payload); err != nil || s.tryWrite(b.data[:frameSize]) {
		s.writeInline()
	}
	return true, err
}

// flush makes sure that the queue is written, without blocking. callCount is the number of calls in
// flight whose frames may follow at once.
func (s *sender) flush(callCount int) {
	if s.flushHook == nil {
		s.flushNow(callCount)
	} else if !s.flushHook.TrySchedule() {
		s.flushNow(0)
	}
}

func (s *sender) flushNow(callCount int) {
	s.mutex.Lock()
	if s.writing || len(s.queue) == 0 {
		s.mutex.Unlock()
		return
	}
	s.writing = true
	s.mutex.Unlock()
	if s.nonblocking != nil && callCount < coalesceCallCount {
		s.writeInline()
	} else {
		go s.drainQueue()
	}
}

func (s *sender) pushLocked(b *buffer) {
	s.queue = append(s.queue, b)
	s.addQueuedBytes(cap(b.data))
}

func (s *sender) addQueuedBytes(delta int) {
	s.queuedBytes.Add(int64(delta))
	s.totalQueuedBytes.Add(int64(delta))
}

func (s *sender) releaseBuffer(b *buffer) {
	s.addQueuedBytes(-cap(b.data))
	b.release()
}

// popBuffer returns the oldest buffer. If there is none, the caller ceases to be the writer.
func (s *sender) popBuffer() *buffer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.writing = false
		return nil
	}
	b := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	return b
}

// writeInline writes small frames without blocking, up to maxWriteSize, and leaves the rest to a goroutine.
func (s *sender) writeInline() {
	for budget := maxWriteSize; ; {
		b := s.popBuffer()
		if b == nil {
			return
		}
		if budget -= len(b.data); budget < 0 || cap(b.data) > coalesceSize {
			go s.writeBuffers(b)
			return
		}
		isWriter := s.tryWrite(b.data)
		if s.releaseBuffer(b); !isWriter {
			return
		}
	}
}

// tryWrite does not block. If the connection takes only a part of data, a goroutine becomes the writer.
func (s *sender) tryWrite(data []byte) (isStillWriter bool) {
	isComplete, err := s.nonblocking.TryWrite(data)
	if err != nil {
		s.close()
	} else if !isComplete {
		go s.finishBlockedWrite()
	}
	return isComplete || err != nil
}

func (s *sender) finishBlockedWrite() {
	if s.runWithTimeout(s.nonblocking.Flush) != nil {
		s.close()
	}
	s.drainQueue()
}

// drainQueue writes until the queue is empty.
func (s *sender) drainQueue() { s.writeBuffers(s.popBuffer()) }

// writeBuffers is drainQueue after a popBuffer.
func (s *sender) writeBuffers(first *buffer) {
	for b := first; b != nil; b = s.popBuffer() {
		for piece := range slices.Chunk(b.data, maxWriteSize) {
			if s.writeBlocking(piece) != nil {
				s.close()
				break
			}
		}
		s.releaseBuffer(b)
	}
}

func (s *sender) writeBlocking(data []byte) error {
	if s.nonblocking == nil {
		return s.runWithTimeout(func() error {
			_, err := s.conn.Write(data)
			return err
		})
	}
	if complete, err := s.nonblocking.TryWrite(data); complete || err != nil {
		return err
	}
	return s.runWithTimeout(s.nonblocking.Flush)
}

func (s *sender) runWithTimeout(write func() error) error {
	var isFinished atomic.Bool
	var checkProgress func()
	checkProgress = func() {
		switch {
		case isFinished.Load():
		case s.isPeerReceiving != nil && s.isPeerReceiving():
			time.AfterFunc(writeTimeout, checkProgress)
		case isFinished.CompareAndSwap(false, true):
			s.abort()
		}
	}
	defer time.AfterFunc(writeTimeout, checkProgress).Stop()
	err := write()
	if isFinished.Swap(true) {
		return net.ErrClosed
	}
	return err
}

// abort also closes the connection.
func (s *sender) abort() {
	s.close()
	s.conn.Close()
}

// close discards the queue and all later frames.
func (s *sender) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, b := range s.queue {
		s.releaseBuffer(b)
	}
	s.queue, s.closed = nil, true
}
