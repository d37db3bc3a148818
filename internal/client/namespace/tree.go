package namespace

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Tree reads and changes the directories and inodes of one volume. It is an immutable handle, whose mutations carry its
// guard and conditions, and is safe for concurrent use.
type Tree struct {
	*treeState
	guard session.Guard
	// contents has the same guard.
	contents           *content.Store
	conditions         conditionSet
	allowsReservedName bool
}

// treeState is shared by all handles.
type treeState struct {
	// root is the result of NewTree. Background mutations use it, because the checks of a call do not apply to them.
	root   *Tree
	volume *session.Volume
	locks  *lock.Manager
	leases *readlease.Cache

	// directoryHints predicts the subdirectory of an entry. Every use is checked by a server.
	directoryHints *lru.Cache[entryName, format.FileID]
	// recentChildren and recentInodes save Rename and SetAttributes a read. A server checks them too.
	recentChildren *lru.Cache[entryName, format.FileID]
	recentInodes   *lru.Cache[format.FileID, *wire.Inode]
	// missCounts has, by leased directory, the lookups of unknown names. See lookup_misses.go.
	missCounts *lru.Cache[format.FileID, uint64]
	// nameEpochs and retiredHashes stay empty in the first key epoch. See name_hash.go.
	nameEpochs    *lru.Cache[epochDirectory, []uint32]
	retiredHashes *lru.Cache[epochName, []byte]
	handles       handleTable
	spares        spareFiles
	reservations  reservationQueues
	// vacantTargetCount is the number of consecutive calls of RecordWriteTarget for a vacant path.
	vacantTargetCount atomic.Int64
	// creationDirectories is by path. See creation_directory.go.
	creationDirectories *lru.Cache[string, *CreationDirectory]
	quotaCheck          atomic.Pointer[quotaCheck]
	// spareVersions is by the file that they are versions of.
	spareVersions *lru.Cache[format.FileID, spareVersion]
}

// NewTree returns the Tree of volume. contents, locks and leases must be those of the same volume.
func NewTree(volume *session.Volume, contents *content.Store, locks *lock.Manager, leases *readlease.Cache, guard session.Guard) *Tree {
	state := &treeState{
		volume: volume,
		locks:  locks,
		leases: leases,

		directoryHints: session.NewCache[entryName, format.FileID](maxDirectoryHints),
		recentChildren: session.NewCache[entryName, format.FileID](maxRecentHints),
		recentInodes:   session.NewCache[format.FileID, *wire.Inode](maxRecentHints),
		missCounts:     session.NewCache[format.FileID, uint64](maxRecentHints),
		nameEpochs:     session.NewCache[epochDirectory, []uint32](maxDirectoryHints),
		retiredHashes:  session.NewCache[epochName, []byte](maxDirectoryHints),
		spareVersions:  session.NewCache[format.FileID, spareVersion](maxRecentHints),

		creationDirectories: session.NewCache[string, *CreationDirectory](maxRecentHints),
	}
	state.root = &Tree{treeState: state, guard: guard, contents: contents}
	return state.root
}

// ReplaceGuard returns a handle whose mutations have guard.
func (t *Tree) ReplaceGuard(guard session.Guard) *Tree {
	derived := *t
	derived.guard, derived.contents = guard, t.contents.ReplaceGuard(guard)
	return &derived
}
