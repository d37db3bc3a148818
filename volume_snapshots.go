package blindfs

import (
	"context"
	"io/fs"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// SnapshotInfo describes a snapshot of a whole volume. Unlike a [Snapshot] of one file, that lasts until it
// is deleted.
type SnapshotInfo struct {
	Name string
	Time time.Time
	// HoldReason is empty unless a legal hold keeps the snapshot from being deleted.
	HoldReason string
}

// CreateSnapshot records all files and directories as they are at one instant during the call. It copies no
// data. The caller must administer the volume or the cluster.
func (v *Volume) CreateSnapshot(ctx context.Context, name string) error {
	return v.unwrap().CreateSnapshot(ctx, name)
}

// ListSnapshots returns the snapshots of the volume, oldest first.
func (v *Volume) ListSnapshots(ctx context.Context) ([]SnapshotInfo, error) {
	listed, err := v.unwrap().ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	infos := make([]SnapshotInfo, len(listed))
	for index, info := range listed {
		infos[index] = SnapshotInfo(info)
	}
	return infos, nil
}

// DeleteSnapshot deletes a snapshot that has no legal hold. The caller must administer the volume.
func (v *Volume) DeleteSnapshot(ctx context.Context, name string) error {
	return v.unwrap().DeleteSnapshot(ctx, name)
}

// OpenSnapshot returns the volume as it was in a snapshot. Changes and locks fail with [fs.ErrPermission].
func (v *Volume) OpenSnapshot(ctx context.Context, name string) (*Volume, error) {
	opened, err := v.unwrap().OpenSnapshot(ctx, name)
	return (*Volume)(opened), err
}

// Difference is a path that was added, removed or changed.
type Difference struct {
	Path string
	// Before is nil if the path was added, and After if it was removed.
	Before, After fs.FileInfo
}

// Diff calls visit for each path at or below root whose type, contents, mode or owner differs between v, usually
// a snapshot, and later. It follows no symbolic link below root, and sorts the names of each directory in memory.
// It reads a file only if that was rewritten and has kept its number of blocks. Between a snapshot and a later
// state of its volume, it skips unchanged directories once it has found every file that was modified in place.
func (v *Volume) Diff(ctx context.Context, later *Volume, root string, visit func(Difference) error) error {
	return v.unwrap().Diff(ctx, later.unwrap(), root, func(d vfs.Difference) error {
		return visit(Difference{Path: d.Path, Before: wrapInfo(d.Before), After: wrapInfo(d.After)})
	})
}

// Restore copies the file or tree at sourcePath in snapshot to targetPath in v, with holes, modes, owners, times,
// extended attributes and the hard links within the tree. A missing parent gets the mode and owner that its path has
// in snapshot, or mode 0755. A ".." in targetPath cancels a missing name before it, which is not created.
//
// Like Put, it replaces each file atomically. It removes no other name, and fails where only one side is a
// directory. It skips files with equal contents, so a second call continues an interrupted one. It fails with
// [ErrModified] if a directory is moved while it is being restored.
func (v *Volume) Restore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) error {
	return v.unwrap().Restore(ctx, snapshot.unwrap(), sourcePath, targetPath)
}
