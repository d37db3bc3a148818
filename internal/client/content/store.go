package content

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const defaultCacheBytes = 32 << 20

// Engine holds the caches and the background work that all volumes of a client share.
type Engine struct {
	client                            *session.Client
	defragmentDelay, distantRoundTrip time.Duration

	blocks *blockCache
	maps   *mapCache
	merges mergeQueue
	// ownCommits records the acknowledged commits to the files that the client has written most recently.
	ownCommits *fileCache[ownCommitKey, ownCommits]
	// firstEvictedSessionID is the oldest session of an evicted record, or 0.
	firstEvictedSessionID atomic.Uint64
	ownChanges            *fileCache[ownCommitKey, ownChanges]
	// combinerCount is the number of files that this client is combining for.
	combinerCount atomic.Int32
	// quotaReservations maps each quotaReservationKey that has been used to its *quotaReservation.
	quotaReservations sync.Map
}

// NewEngine returns an Engine with empty caches. Its background work ends when client is closed.
func NewEngine(client *session.Client) *Engine {
	config := client.Config()
	cacheBytes := cmp.Or(config.CacheBytes, defaultCacheBytes)
	e := &Engine{
		client:           client,
		defragmentDelay:  cmp.Or(config.DefragmentDelay, defaultDefragmentDelay),
		distantRoundTrip: cmp.Or(config.DistantRoundTrip, defaultDistantRoundTrip),
		blocks:           newBlockCache(cacheBytes),
		maps:             newMapCache(max(cacheBytes/4, minMapCacheBytes)),
		ownChanges:       newFileCache[ownCommitKey, ownChanges](session.MaxCachedFiles, nil),
	}
	e.ownCommits = newFileCache[ownCommitKey](cmp.Or(config.CommitRecordCount, defaultCommitRecordCount), e.recordEviction)
	return e
}

// Store reads and mutates the contents of the files of one volume. It is an immutable handle, whose mutations carry its checks.
type Store struct {
	*storeState
	checks mutationChecks
	// fileHint is nil unless the handle is for one file.
	fileHint *fileHint[format.FileID, file]
}

// mutationChecks is what a transaction takes from its Store.
type mutationChecks struct {
	guard session.Guard
	// The remaining fields can be nil.
	history      *WriteHistory
	resolveName  NameResolver
	modeGuard    ModeGuard
	rangeGuard   RangeGuard
	trashVersion []byte
	// isTrashCopy is set by MarkTrashCopy.
	isTrashCopy bool
	// isBuffered is set by MarkBuffered.
	isBuffered bool
}

// storeState is shared by all handles.
type storeState struct {
	// root is the result of NewStore.
	root   *Store
	engine *Engine
	volume *session.Volume
	leases *readlease.Cache
	files  *fileCache[format.FileID, file]
	// hasPrefetched is set by the first Prefetch.
	hasPrefetched atomic.Bool
}

// NewStore returns the Store of volume, which must belong to the client of engine.
func NewStore(engine *Engine, volume *session.Volume, leases *readlease.Cache, guard session.Guard) *Store {
	state := &storeState{engine: engine, volume: volume, leases: leases, files: newFileCache[format.FileID, file](session.MaxCachedFiles, nil)}
	state.root = &Store{storeState: state, checks: mutationChecks{guard: guard}}
	return state.root
}

// ReplaceGuard returns a handle whose mutations have guard.
func (s *Store) ReplaceGuard(guard session.Guard) *Store {
	derived := *s
	derived.checks.guard = guard
	return &derived
}

// RequireOfContents returns a handle for the mutations of one file. They extend history, and fail with ErrWritesLost if
// a recovery may have lost a part of it. They fail with ErrNameChanged if a conditional change of names has taken the file
// from the path of resolveName. A nil argument keeps that check of s.
func (s *Store) RequireOfContents(history *WriteHistory, resolveName NameResolver) *Store {
	derived := *s
	if history != nil {
		derived.checks.history, derived.fileHint = history, new(fileHint[format.FileID, file])
	}
	if resolveName != nil {
		derived.checks.resolveName = resolveName
	}
	return &derived
}

func (s *Store) getFile(id format.FileID) *file {
	return s.files.getValue(id, s.fileHint, func(f *file) { f.File, f.store, f.engine = s.volume.GetFile(id), s.root, s.engine })
}

// TrimCaches frees all but the most used blocks and files, for a client that has become idle.
func (s *Store) TrimCaches() {
	s.engine.blocks.trim(session.IdleCacheEntries)
	s.engine.maps.trim(session.IdleCacheEntries * regionBytes)
	s.files.trim(session.IdleCacheEntries)
	s.volume.TrimFiles()
}
