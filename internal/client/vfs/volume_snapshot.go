package vfs

import (
	"context"
	"time"
)

// SnapshotInfo describes a snapshot of a whole volume. Unlike a [Snapshot] of one file, that lasts until it
// is deleted.
type SnapshotInfo struct {
	Name string
	Time time.Time
	// HoldReason is empty unless a legal hold keeps the snapshot from being deleted.
	HoldReason string
}

// CreateSnapshot records all files and directories as they are at one instant during the call.
func (v *Volume) CreateSnapshot(ctx context.Context, name string) (err error) {
	defer wrapPathError(ctx, "create snapshot", name, &err)
	_, err = v.tree.CreateSnapshot(ctx, name)
	return err
}

// ListSnapshots returns the snapshots of the volume, oldest first.
func (v *Volume) ListSnapshots(ctx context.Context) ([]SnapshotInfo, error) {
	listed, err := v.tree.ListSnapshots(ctx)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	infos := make([]SnapshotInfo, len(listed))
	for index, info := range listed {
		infos[index] = SnapshotInfo{Name: info.Name, Time: time.Unix(0, info.TimeNs), HoldReason: info.Hold.GetReason()}
	}
	return infos, nil
}

// DeleteSnapshot deletes a snapshot that has no legal hold.
func (v *Volume) DeleteSnapshot(ctx context.Context, name string) (err error) {
	defer wrapPathError(ctx, "delete snapshot", name, &err)
	return v.tree.DeleteSnapshot(ctx, name)
}

// OpenSnapshot returns the volume as it was in a snapshot.
func (v *Volume) OpenSnapshot(ctx context.Context, name string) (_ *Volume, err error) {
	defer wrapPathError(ctx, "open snapshot", name, &err)
	tree, err := v.tree.OpenSnapshot(ctx, name)
	if err != nil {
		return nil, err
	}
	return &Volume{tree: tree}, nil
}
