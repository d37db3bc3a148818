package rpc

import (
	"errors"
	"io"

	"github.com/blindfs/blindfs/internal/base/executor"
)

const (
	// maxInlinePayloadSize is the largest payload that an executor reads and decrypts itself.
	maxInlinePayloadSize = 64 << 10
	// maxTurnReadSize bounds what one connection delivers in one turn. Each frame counts frameCost besides its payload.
	maxTurnReadSize = 512 << 10
	frameCost       = 1 << 10
)

// readLoop reads the frames of one connection on an executor, which owns its fields. It suspends the connection while a
// worker does a slow step, so frames keep their order.
type readLoop struct {
	executor *executor.Executor
	frames   *frameReader
	// pump is nil if the connection is attached.
	pump *pump
	// onEnd runs once, on the executor, with the cause of the connection's end.
	onEnd func(error)
	// readable has a value if the connection may have become readable while it was suspended.
	readable              chan struct{}
	isSuspended, hasEnded bool
	// continuation starts the next turn of a connection that has exceeded maxTurnReadSize.
	continuation *executor.Mailbox[struct{}]
}

// attach returns a source of the bytes of conn that fails with ErrWouldBlock instead of waiting. Nothing is read before start.
func (l *readLoop) attach(e *executor.Executor, conn Conn) (io.Reader, error) {
	l.executor, l.readable, l.isSuspended = e, make(chan struct{}, 1), true
	if attachable, ok := conn.(AttachableConn); ok {
		if err := attachable.Attach(e, l.handleReadable); !errors.Is(err, errors.ErrUnsupported) {
			return conn, err
		}
	}
	l.pump = startPump(conn, func() { e.Post(l.handleReadable) })
	return l.pump, nil
}

// start reads until the connection fails or is closed.
func (l *readLoop) start(frames *frameReader, onEnd func(error)) {
	l.resume(func() { l.frames, l.onEnd = frames, onEnd })
}

// resume ends a suspension with step, from any goroutine.
func (l *readLoop) resume(step func()) {
	postOrPanic(l.executor, func() {
		l.isSuspended = false
		step()
		l.handleReadable()
	})
}

// postOrPanic posts a task without which Close would wait for ever.
func postOrPanic(e *executor.Executor, task func()) {
	if !e.Post(task) {
		panic("rpc: an executor was closed before its Server or Pool")
	}
}

// suspend runs work on a goroutine, and then finish on the executor, before the next frame is read.
func (l *readLoop) suspend(work, finish func()) {
	l.isSuspended = true
	go func() {
		defer l.resume(finish)
		work()
	}()
}

func (l *readLoop) handleReadable() {
	if l.isSuspended {
		signal(l.readable)
	}
	for budget := maxTurnReadSize; !l.isSuspended && !l.hasEnded; budget -= frameCost + l.frames.header.payloadSize {
		if budget <= 0 {
			l.continueInNextTurn()
			return
		}
		err := l.frames.readHeader()
		if err == nil && l.frames.getUnreadSize() > maxInlinePayloadSize {
			l.readLargePayload()
			return
		}
		if err == nil {
			err = l.frames.readFrame()
		}
		if err == ErrWouldBlock { //nolint:errorlint // It is never wrapped.
			return
		}
		l.endIfFailed(err)
	}
}

func (l *readLoop) continueInNextTurn() {
	if l.continuation == nil {
		l.continuation = executor.NewMailbox(l.executor, func([]struct{}) { l.handleReadable() })
	}
	l.continuation.Send(struct{}{})
}

func (l *readLoop) readLargePayload() {
	var err error
	l.suspend(func() {
		for err = l.frames.readPayload(); errors.Is(err, ErrWouldBlock); err = l.frames.readPayload() {
			<-l.readable
		}
	}, func() { l.endIfFailed(err) })
}

func (l *readLoop) endIfFailed(err error) {
	if err == nil {
		return
	}
	if l.hasEnded = true; l.pump != nil {
		l.pump.stop()
	}
	l.onEnd(err)
}

// signal adds a value to events, whose capacity is 1, unless it has one.
func signal(events chan<- struct{}) {
	select {
	case events <- struct{}{}:
	default:
	}
}
