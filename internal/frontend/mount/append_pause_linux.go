package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A program copies a file by reading until it gets 0 bytes. A read takes a round trip and a buffered append does not, so a busy log
// nearly always has more. The mount then pauses the file's writes until the reader has caught up (journal/bugs/strict4-copy-of-buffered-log.md).

const (
	// After maxChasingReads consecutive reads of a file's last bytes, writes wait for up to maxPausedReads more.
	maxChasingReads = 8
	maxPausedReads  = 3
	// A pause ends if the next read does not arrive within readerTimeout, or lasts pausedReadTimeout.
	readerTimeout     = 20 * time.Millisecond
	pausedReadTimeout = time.Second
)

type appendPause struct {
	reader *openHandle
	ended  <-chan struct{}
	// timer ends the pause.
	timer *time.Timer
}

// readAndCatchUp is readDirect.
func (f *fileSystem) readAndCatchUp(ctx context.Context, file *node, in *fuse.ReadIn, buffer []byte) (int, error) {
	if !f.options.WriteBack {
		return f.readDirect(ctx, in, buffer)
	}
	opened := f.handles.get(in.Fh)
	file.setPauseTimeout(opened, pausedReadTimeout)
	byteCount, err := f.readDirect(ctx, in, buffer)
	switch count := opened.chasingReadCount.Add(1); {
	case byteCount == 0 || byteCount == len(buffer) || count >= maxChasingReads+maxPausedReads:
		opened.chasingReadCount.Store(0)
		file.setPauseTimeout(opened, 0)
	case count == maxChasingReads:
		file.startPause(opened)
	default:
		file.setPauseTimeout(opened, readerTimeout)
	}
	return byteCount, err
}

// startPause does nothing during another reader's pause.
func (n *node) startPause(reader *openHandle) {
	lifetime, end := context.WithCancel(context.Background())
	pause := &appendPause{reader: reader, ended: lifetime.Done(), timer: time.AfterFunc(readerTimeout, end)}
	if n.appendPause.CompareAndSwap(nil, pause) {
		context.AfterFunc(lifetime, func() { n.appendPause.Store(nil) })
	}
}

func (n *node) setPauseTimeout(reader *openHandle, timeout time.Duration) {
	if pause := n.appendPause.Load(); pause != nil && pause.reader == reader {
		pause.timer.Reset(timeout)
	}
}

// waitForReader precedes a write.
func (n *node) waitForReader(ctx context.Context) {
	if pause := n.appendPause.Load(); pause != nil {
		select {
		case <-pause.ended:
		case <-ctx.Done():
		}
	}
}
