package winfs

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxIndexedDirectories and maxOpenSnapshots bound the caches of a volume.
	maxIndexedDirectories = 256
	maxOpenSnapshots      = 64
)

// volume is a volume or one of its snapshots. A client has at most one per live volume.
type volume struct {
	// name seeds the file IDs. directoryName is that of the live volume.
	name, directoryName string
	// inodes depends on no lock. Each node has a view that depends on its own. It is nil for the list of volumes.
	inodes *vfs.Inodes
	// disableRecovery is set for a live volume.
	disableRecovery func()
	nameIndexes     *lru.Cache[format.FileID, *nameIndex]
	snapshots       *lru.Cache[snapshotKey, *volume]

	// ancestorLockCount counts the acquisitions of ancestors' locks.
	ancestorLockCount atomic.Uint64

	// mutex guards these, and the link and ancestors of each handle.
	mutex     sync.Mutex
	ancestors map[format.FileID]*ancestor
	nodes     map[nodeKey]*node
	handles   map[*Handle]bool
	watches   map[*watch]bool
}

func newVolume(name string, inodes *vfs.Inodes) *volume {
	v := &volume{name: name, directoryName: name, nodes: map[nodeKey]*node{}, handles: map[*Handle]bool{}, watches: map[*watch]bool{}}
	v.ancestors = map[format.FileID]*ancestor{}
	if inodes != nil {
		v.inodes = inodes.Require(vfs.Checks{LockScope: func(format.FileID, lock.Lock) bool { return false }})
	}
	v.nameIndexes, _ = lru.New[format.FileID, *nameIndex](maxIndexedDirectories) // It fails only for a size below 1.
	v.snapshots, _ = lru.New[snapshotKey, *volume](maxOpenSnapshots)
	return v
}

// newLiveVolume lets open files, and the locks that no other client takes, outlast a laptop's suspension.
func newLiveVolume(name string, source *vfs.Volume) *volume {
	v := newVolume(name, source.Inodes())
	v.inodes.EnableSpareFiles()
	v.disableRecovery = v.inodes.EnableSessionRecovery()
	return v
}

func (v *volume) isSnapshot() bool { return v.inodes.GetSnapshotID() != 0 }

// getMaximalAccess returns the rights that the member's role allows.
func (v *volume) getMaximalAccess(ctx context.Context) (Access, error) {
	err := v.inodes.CheckWritable(ctx)
	if errors.Is(err, errcode.PermissionDenied) {
		return ReadOnlyAccess, nil
	}
	return AllAccess, err
}
