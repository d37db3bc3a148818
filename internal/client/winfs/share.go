package winfs

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Share is the tree that a Windows program sees as a drive. A client has one, because its handles share the cluster locks.
type Share struct {
	// root is the only volume, or else has no inodes and stands for the list of set.
	root *volume
	set  *vfs.VolumeSet
	// startTime is that of every directory in the list of volumes.
	startTime time.Time

	mutex sync.Mutex
	// members has the volumes of set that are in use, and some that were.
	members map[*vfs.Volume]*member
}

// NewShare returns the share of one volume. name seeds the file IDs.
func NewShare(name string, source *vfs.Volume) *Share {
	return &Share{root: newLiveVolume(name, source)}
}

// Close follows the Close of every handle, and precedes that of the client.
func (s *Share) Close() {
	if s.hasVolumeList() {
		s.set.DisableSessionRecovery()
	} else {
		s.root.disableRecovery()
	}
}

// WaitForAborts returns when no call that has failed so far can still take effect, or ctx has ended.
func (s *Share) WaitForAborts(ctx context.Context) {
	if s.hasVolumeList() {
		s.set.WaitForAborts(ctx)
	} else {
		s.root.inodes.WaitForAborts(ctx)
	}
}

// Open opens or creates a file, a directory or a named stream.
func (s *Share) Open(ctx context.Context, request OpenRequest) (OpenResult, error) {
	path, err := parsePath(request.Path)
	if err := cmp.Or(request.validate(), err); err != nil {
		return OpenResult{}, err
	}
	switch conflicting := (request.Options | path.impliedOptions) & (DirectoryFile | NonDirectoryFile); {
	case conflicting == DirectoryFile|NonDirectoryFile && path.impliedOptions == DirectoryFile:
		return OpenResult{}, ntstatus.ObjectNameInvalid
	case conflicting == DirectoryFile|NonDirectoryFile:
		return OpenResult{}, ntstatus.NotADirectory
	}
	request.Options |= path.impliedOptions
	if s.hasVolumeList() && len(path.names) == 0 {
		return s.openVolumeList(ctx, path, request)
	}
	v, names, release, err := s.findVolume(ctx, path.names)
	if errors.Is(err, errcode.NotFound) {
		return OpenResult{}, getMissingVolumeStatus(path, request)
	} else if err != nil {
		return OpenResult{}, err
	}
	if !request.SnapshotTime.IsZero() {
		v, err = v.openSnapshot(ctx, request.SnapshotTime)
	}
	var result OpenResult
	if path.names = names; err == nil {
		result, err = v.open(ctx, s, path, request)
	}
	if err != nil {
		release()
		return OpenResult{}, err
	}
	result.Handle.releaseVolume = release
	return result, nil
}

// findVolume returns the volume of a path, and the path within it. The caller calls release after its last use.
func (s *Share) findVolume(ctx context.Context, names []string) (_ *volume, rest []string, release func(), err error) {
	switch {
	case !s.hasVolumeList():
		return s.root, names, func() {}, nil
	case len(names) == 0:
		return nil, nil, nil, errcode.NotFound
	}
	v, release, err := s.openMember(ctx, names[0])
	return v, names[1:], release, err
}
