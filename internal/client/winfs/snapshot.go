package winfs

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

// snapshotKey includes the time, because the name of a deleted snapshot can be used again.
type snapshotKey struct {
	name   string
	timeNs int64
}

// openSnapshot returns the newest snapshot that was made in the second of instant.
func (v *volume) openSnapshot(ctx context.Context, instant time.Time) (*volume, error) {
	listed, err := v.inodes.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, info := range slices.Backward(listed) {
		if time.Unix(0, info.TimeNs).Unix() != instant.Unix() {
			continue
		}
		key := snapshotKey{info.Name, info.TimeNs}
		if snapshot, ok := v.snapshots.Get(key); ok {
			return snapshot, nil
		}
		inodes, err := v.inodes.OpenSnapshot(ctx, info.Name)
		if err != nil {
			return nil, err
		}
		// Programs refuse a copy between two files with one ID.
		snapshot := newVolume(v.name+"/"+info.Name, inodes)
		snapshot.directoryName = v.name
		v.snapshots.Add(key, snapshot)
		return snapshot, nil
	}
	return nil, ntstatus.ObjectNameNotFound
}

// ListSnapshotTimes returns the distinct seconds in which the snapshots of the file's volume were made, newest first.
func (h *Handle) ListSnapshotTimes(ctx context.Context) (times []time.Time, err error) {
	if h.isVolumeList() {
		return nil, nil
	}
	listed, err := h.node.volume.inodes.ListSnapshots(ctx)
	for _, info := range slices.Backward(listed) {
		times = append(times, time.Unix(0, info.TimeNs).UTC().Truncate(time.Second))
	}
	return slices.CompactFunc(times, time.Time.Equal), err
}
