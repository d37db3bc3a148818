package content

import (
	"context"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/session"
)

// EndReads counts the last consecutive reads of an open file that were short or empty. A program that reads until it
// gets nothing makes two of them, but only one if the length is a multiple of its buffer size, and servers can count.
// The zero value is ready, and safe for concurrent use.
type EndReads struct {
	count, endOffset atomic.Int64
}

// RecordRead takes a successful read into a buffer of bufferSize bytes.
func (e *EndReads) RecordRead(offset int64, bufferSize, byteCount int) {
	if byteCount < bufferSize {
		e.endOffset.Store(offset + int64(byteCount))
		e.count.Add(1)
	} else if byteCount > 0 {
		e.count.Store(0)
	}
}

// PadEndReads is called when a file is closed. If it had one read at its end, read makes the second in the background.
func (s *Store) PadEndReads(reads *EndReads, read func(ctx context.Context, buffer []byte, offset int64)) (isStarted bool) {
	return reads.count.Swap(0) == 1 && s.volume.Client.StartTask(func(lifetime context.Context) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(lifetime), session.CleanupTimeout)
		defer cancel()
		read(ctx, make([]byte, 1), reads.endOffset.Load())
	})
}
