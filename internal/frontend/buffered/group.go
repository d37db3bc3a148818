package buffered

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// fileKey identifies a file within a Group.
type fileKey struct {
	volume format.VolumeID
	file   format.FileID
}

// Group is the state that the Volumes of one mount share. A program can copy between them, or guard one with a lock in
// another, so the order of commits, the protection of sources and the memory limits cover them all.
type Group struct {
	isWriteBack bool
	// isClosing is set before the last commit. No write is buffered afterwards.
	isClosing atomic.Bool
	// lifetime is the context of commits, which must not end with the call that started them.
	lifetime    context.Context
	endLifetime context.CancelFunc

	prefetchedChunks *semaphore.Weighted
	bufferedBlocks   *semaphore.Weighted
	unreportedLoss   atomic.Pointer[error]

	mutex sync.Mutex
	// openFiles is empty without write-back. Each list is in the order of opening, so only its first File can have buffered writes.
	openFiles map[fileKey][]*File
	openCount uint64
	// closedReaders has openCount at the last Close of a File that had been read.
	closedReaders *lru.Cache[fileKey, uint64]
	// sourceFailures has the failed commits that PrepareDiscard has not reported for each source.
	sourceFailures *lru.Cache[fileKey, []*commitFailure]
}

// NewGroup returns a Group whose Volumes write through unless isWriteBack is set. The caller closes it.
func NewGroup(isWriteBack bool) *Group {
	g := &Group{
		isWriteBack:      isWriteBack,
		prefetchedChunks: semaphore.NewWeighted(maxPrefetchedChunks),
		bufferedBlocks:   semaphore.NewWeighted(maxBufferedBlocks),
		openFiles:        map[fileKey][]*File{},
	}
	g.closedReaders, _ = lru.New[fileKey, uint64](maxSourceFiles)
	g.sourceFailures, _ = lru.New[fileKey, []*commitFailure](maxSourceFiles)
	g.lifetime, g.endLifetime = context.WithCancel(context.Background())
	return g
}

// Close commits the changes of the Files that are still open, and stops when ctx ends. It also fails after RecordUnreportedLoss.
// A write that it may miss is committed before it returns, or fails.
func (g *Group) Close(ctx context.Context) error {
	defer g.endLifetime()
	g.isClosing.Store(true)
	err := g.SyncAll(ctx)
	if loss := g.unreportedLoss.Load(); loss != nil {
		err = errors.Join(err, *loss)
	}
	return err
}

// RecordUnreportedLoss keeps the first failure of a commit of which its writer may not learn, for Close to return.
func (g *Group) RecordUnreportedLoss(err error) { g.unreportedLoss.CompareAndSwap(nil, &err) }

// SyncAll commits the buffered writes of every file. It also fails if an open File has lost writes earlier.
func (g *Group) SyncAll(ctx context.Context) (err error) {
	for _, writer := range g.startAllCommits() {
		syncErr := writer.waitForCommit(ctx)
		if failure := writer.getFailure(); failure != nil {
			syncErr = failure.cause
		}
		if syncErr != nil {
			err = errors.Join(err, fmt.Errorf("file %v: %w", writer.id, syncErr))
		}
	}
	return err
}

// listWriters returns each result of Volume.findWriter.
func (g *Group) listWriters() (writers []*File) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, files := range g.openFiles {
		if files[0].buffer != nil {
			writers = append(writers, files[0])
		}
	}
	return writers
}

// startAllCommits returns listWriters.
func (g *Group) startAllCommits() []*File {
	writers := g.listWriters()
	for _, writer := range writers {
		writer.buffer.mutex.Lock()
		if len(writer.buffer.pending.batch) > 0 {
			writer.buffer.timer.Reset(0)
		}
		writer.buffer.mutex.Unlock()
	}
	return writers
}

func (g *Group) removeFile(f *File) {
	key := f.volume.getKey(f.id)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if hasBeenRead(f) {
		g.closedReaders.Add(key, g.openCount)
	}
	if g.openFiles[key] = slices.DeleteFunc(g.openFiles[key], func(other *File) bool { return other == f }); len(g.openFiles[key]) == 0 {
		delete(g.openFiles, key)
	}
}
