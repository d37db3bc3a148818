// Package fragment is a storage server's local store of sealed blocks. docs/storage-format.md gives
// the byte layouts.
//
// Blocks are appended to a segment log. An index maps each fragment to the records that hold its
// live blocks. Index changes collect in memory, and a checkpoint writes them to Pebble in one batch
// together with the log position that they cover. Open replays the log from that position.
//
// Invariants:
//   - A block is live, and its put acknowledged, only after its record is durable.
//   - A crash rolls the index back to a checkpoint and then repeats the later puts. It can undo a
//     confirmation or a deletion, but never loses a live block unless a Supersede change has named it.
//   - A segment is removed only when it has no live or damaged block, and after a checkpoint unless the disk has no
//     space for one. Open then finds the moved blocks in the log, and reports the deleted ones as damaged.
//   - A read verifies every block that it returns. One that fails is flagged as damaged, and keeps its bytes
//     and its segment until a change removes it or the put of its replacement is durable.
//   - An unreadable page is damage to its own blocks. It stops nothing, and nothing is overwritten because of it (gap.go).
//   - Within a minute of an Erase change, no readable page holds a copy of its blocks. The same holds for a
//     Delete change after Options.MaxGarbageAge.
//
// All methods are safe for concurrent use. The store's mutex is never held during I/O.
package fragment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/blindfs/blindfs/internal/base/admission"
	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	// DefaultCacheBytes is the default of Options.CacheBytes.
	DefaultCacheBytes    = 512 << 20
	defaultMaxGarbageAge = 7 * 24 * time.Hour
	defaultScrubInterval = 14 * 24 * time.Hour
	maxSpareBytes        = 4 << 30
)

// Options configures a Store. Only FS and Directory are required.
type Options struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// Executor, if set, starts the writes of the log and runs the callbacks of puts. It must outlast the store.
	Executor *executor.Executor
	// WallClock supplies the times that are stored on disk. The default is time.Now.
	WallClock func() time.Time
	// CapacityBytes limits the store's disk use. The default is the size of the file system.
	CapacityBytes int64
	// SegmentSize is the size of a log segment. The default depends on the capacity.
	SegmentSize int
	// CacheBytes is the memory for the index. The default is 512 MiB. The key filters take up to an
	// eighth more, or 15 MB per TB of live data if that is larger.
	CacheBytes int64
	// MaxGarbageAge is the time after which deleted blocks are overwritten or compacted away,
	// whichever is cheaper. The default is 7 days.
	MaxGarbageAge time.Duration
	// ScrubInterval is the time within which every block is verified. The default is 14 days.
	ScrubInterval time.Duration
}

// Store is an open fragment store.
type Store struct {
	options Options
	log     *segmentlog.Log
	index   *pebble.DB
	indexFS *disk.TrackingFS

	ctx       context.Context // of the background tasks
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	indexUses sync.WaitGroup
	closeOnce func() error
	failure   chan error
	stopped   chan struct{} // closed when err is set
	// markerErrors has the result of writing each marker of a damaged index. markerLock guards it.
	markerErrors map[string]error
	markerLock   semaphore

	hashSeed maphash.Seed
	stalls   stallDetector
	bulkGate *admission.Gate
	bulkPuts pendingBulkPuts

	checkpointLock, reclaimLock                                  semaphore
	checkpointNeeded, reclaimNeeded, refreshNeeded, filterNeeded signal
	indexCompactionNeeded, indexBlocked                          signal
	manifestGuard                                                disk.ManifestGuard
	// logOpenLock is held to open the log, and to change its directory before that.
	logOpenLock semaphore
	waitWarning rate.Sometimes
	// reserveLock serializes the puts that go to the log's reserve files.
	reserveLock semaphore
	// isFlushed and pendingFlush are guarded by checkpointLock.
	isFlushed    bool
	pendingFlush <-chan struct{}
	reclaimer    reclaimer
	// gaps is by their start. reclaimLock guards it.
	gaps map[segmentlog.Position]gap
	// compactedIndexBytes is the index size after its last manual compaction.
	compactedIndexBytes atomic.Int64
	// durableRepeatedPutCount is the repeatedPutCount at the start of a completed Checkpoint.
	repeatedPutCount, durableRepeatedPutCount atomic.Uint64

	mutex       priorityMutex
	err         error
	cache       cache
	edit        edit
	prefetchSum uint64              // see slotTable.prefetchSlots
	applied     segmentlog.Position // of the last record that the index reflects
	counters    counters
	space       space
	deadRecords deadRecords
	filters     map[uint32]*groupFilters // of the groups that may have fragments outside the cache
	// lastErasureSegment is the highest segment that was added to the erasure queue.
	lastErasureSegment uint64
}

// Open opens or creates the store in options.Directory and starts its background tasks.
func Open(options Options) (*Store, error) {
	if options.CapacityBytes < 0 || options.CacheBytes < 0 || options.MaxGarbageAge < 0 || options.ScrubInterval < 0 {
		return nil, errcode.New(errcode.InvalidArgument, "CapacityBytes is %d, CacheBytes %d, MaxGarbageAge %v and ScrubInterval %v, expected no negative value",
			options.CapacityBytes, options.CacheBytes, options.MaxGarbageAge, options.ScrubInterval)
	}
	if options.WallClock == nil {
		options.WallClock = time.Now
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.CacheBytes = cmp.Or(options.CacheBytes, DefaultCacheBytes)
	options.MaxGarbageAge = cmp.Or(options.MaxGarbageAge, defaultMaxGarbageAge)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, defaultScrubInterval)
	s := &Store{
		options:               options,
		failure:               make(chan error, 1),
		stopped:               make(chan struct{}),
		checkpointLock:        make(semaphore, 1),
		reclaimLock:           make(semaphore, 1),
		checkpointNeeded:      make(signal, 1),
		reclaimNeeded:         make(signal, 1),
		refreshNeeded:         make(signal, 1),
		filterNeeded:          make(signal, 1),
		indexCompactionNeeded: make(signal, 1),
		indexBlocked:          make(signal, 1),
		manifestGuard:         disk.NewManifestGuard(),
		bulkGate:              newBulkGate(),
		logOpenLock:           make(semaphore, 1),
		waitWarning:           rate.Sometimes{Interval: time.Minute},
		markerErrors:          map[string]error{},
		markerLock:            make(semaphore, 1),
		reserveLock:           make(semaphore, 1),
		hashSeed:              maphash.MakeSeed(),
		isFlushed:             true,
		counters:              newCounters(),
		gaps:                  map[segmentlog.Position]gap{},
		filters:               map[uint32]*groupFilters{},
	}
	s.stalls.initialize()
	s.cache.initialize(&s.mutex, options.CacheBytes/4*3, s.addToFilters)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.options.FS = disk.NewDescriptorRetryingFS(s.ctx, options.FS)
	s.indexFS = &disk.TrackingFS{FS: s.options.FS}
	if err := s.recoverState(); err != nil {
		s.cancel()
		if s.log != nil {
			err = errors.Join(err, s.log.Close())
		}
		if s.index != nil {
			err = errors.Join(err, s.index.Close())
		}
		s.indexFS.CloseFiles()
		// If a background job of Pebble has stopped the store, err only quotes the cause.
		if len(s.failure) > 0 {
			if cause := <-s.failure; !errors.Is(err, cause) {
				err = errors.Join(err, cause)
			}
		}
		return nil, fmt.Errorf("open fragment store %s: %w", options.Directory, err)
	}
	s.closeOnce = sync.OnceValue(s.close)
	s.startTask(s.runCheckpointer)
	s.startTask(s.runSpaceMonitor)
	s.startTask(s.runReclaimer)
	s.startTask(s.runIndexMonitor)
	s.startTask(s.runIndexCompactor)
	s.startTask(s.runScrubber)
	s.startTask(s.runFilterBuilder)
	return s, nil
}

func (s *Store) getPath(name string) string {
	return s.options.FS.PathJoin(s.options.Directory, name)
}

func (s *Store) startTask(run func(context.Context) error) {
	s.tasks.Go(func() {
		if err := run(s.ctx); s.ctx.Err() == nil {
			s.Fail(err)
		}
	})
}

// Failed delivers the error that has stopped the store, such as a failed sync. The store must then
// be closed.
func (s *Store) Failed() <-chan error { return s.failure }

// Fail stops the store, unless it has stopped, and passes err to Failed.
func (s *Store) Fail(err error) {
	if s.stop(errcode.New(errcode.Unavailable, "fragment store %s has failed: %v", s.options.Directory, err)) {
		s.options.Logger.Error("fragment store failed", "error", err)
		s.failure <- err
	}
}

// stop makes every later call return err, and reports whether the store was still running.
func (s *Store) stop(err error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return false
	}
	s.err = err
	s.cancel()
	close(s.stopped)
	s.cache.commitBegun.Broadcast()
	return true
}

// Close completes the pending puts, writes a checkpoint and stops every goroutine.
//
// A write to the index's manifest cannot be canceled. If one lacks space, Close fails with ENOSPC and the
// shutdown continues in the background. Ending the process then is as safe as a crash.
func (s *Store) Close() error { return s.closeOnce() }

func (s *Store) close() error {
	if err := s.manifestGuard.RunClose(s.shutDown); err != nil {
		s.markClosed()
		return fmt.Errorf("close fragment store %s: %w", s.options.Directory, err)
	}
	return nil
}

func (s *Store) markClosed() {
	s.stop(errcode.New(errcode.Closed, "fragment store %s", s.options.Directory))
}

func (s *Store) shutDown() error {
	s.cancel()
	s.tasks.Wait()
	err := errors.Join(s.log.Close(), s.Checkpoint())
	s.markClosed()
	s.indexUses.Wait()
	defer s.indexFS.CloseFiles()
	return errors.Join(err, s.index.Close())
}
