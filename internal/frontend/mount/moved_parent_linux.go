package mount

// The kernel resolves ".." from its dentry. So when a reply shows that another client has moved a directory, the mount
// walks the new path, which moves the dentry.

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// followMoveTimeout ends a deadlock: the caller can hold the lock of a directory on the new path. The walk then continues.
const followMoveTimeout = 2 * time.Second

// followedMove is the last walk to a directory's new parent.
type followedMove struct {
	oldParent, newParent format.FileID
	ended                <-chan struct{}
}

// followMove precedes a reply with info, which describes n. It walks once for each move, and ignores a failure.
func (f *fileSystem) followMove(ctx context.Context, n *node, info namespace.Info) {
	if !info.Mode.IsDir() || info.LinkCount == 0 {
		return
	}
	parent, move := f.nodes.get(n.parentNodeID.Load()), n.followedMove.Load()
	if parent == nil || parent.id == info.Parent || f.nodes.find(n.id) != n {
		return
	}
	if move == nil || move.oldParent != parent.id || move.newParent != info.Parent {
		walk, endWalk := context.WithTimeout(f.lifetime, followMoveTimeout)
		move = &followedMove{parent.id, info.Parent, walk.Done()}
		n.followedMove.Store(move)
		go func() {
			defer endWalk()
			if f.walkToDirectory(n) == nil {
				n.followedMove.CompareAndSwap(move, nil)
			}
		}()
	}
	select {
	case <-move.ended:
	case <-ctx.Done():
	}
}

func (f *fileSystem) walkToDirectory(directory *node) error {
	path, err := f.fetchDirectoryPath(f.lifetime, directory.id)
	if err != nil {
		return err
	}
	return waitForProbe(f.lifetime, f.prober.device.startDetached(func() error {
		threadID, probeDirectory := uint32(unix.Gettid()), *f.prober.directoryPath.Load()
		f.moves.Add(threadID, moveAttempt{keepsNodes: true})
		defer f.moves.Remove(threadID)
		if err := statCached(probeDirectory, new(unix.Statx_t)); err != nil && !f.prober.relocateDirectory(probeDirectory) {
			return err
		}
		return walkBeneath(filepath.Dir(*f.prober.directoryPath.Load()), "."+f.nodes.rootPath+path)
	}))
}

// walkBeneath follows no symbolic link, since another client can have put one on the path.
func walkBeneath(root, path string) error {
	rootDescriptor, err := unix.Open(root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(rootDescriptor)
	descriptor, err := unix.Openat2(rootDescriptor, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV})
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// fetchDirectoryPath lists each ancestor, because an inode does not store its name.
func (f *fileSystem) fetchDirectoryPath(ctx context.Context, id format.FileID) (path string, err error) {
	for id != format.RootID && len(path) < unix.PathMax {
		info, err := f.volume.Stat(ctx, id)
		if err != nil {
			return "", err
		}
		name, err := f.findEntryName(ctx, info.Parent, id)
		if err != nil {
			return "", err
		}
		id, path = info.Parent, "/"+name+path
	}
	return path, nil
}

func (f *fileSystem) findEntryName(ctx context.Context, parent, child format.FileID) (string, error) {
	for cursor := []byte(nil); ; {
		entries, next, err := f.volume.ReadDirectory(ctx, parent, cursor)
		if err != nil {
			return "", err
		}
		for _, entry := range entries {
			if entry.Info.ID == child {
				return entry.Name, nil
			}
		}
		if cursor = next; cursor == nil {
			return "", errcode.New(errcode.NotFound, "directory %v has no entry for %v", parent, child)
		}
	}
}
