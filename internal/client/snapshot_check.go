package client

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ListIncompleteSnapshots returns the names of the snapshots that a shard has lost in a forced rejoin. For a
// snapshot without a shard count, it asks only the initial shards. A volume that was deleted has none.
func (v *Volume) ListIncompleteSnapshots(ctx context.Context) (names []string, err error) {
	snapshots, err := v.ListSnapshots(ctx)
	var missingIDs []uint64
	for _, info := range snapshots {
		// The list of changes between a snapshot and itself is empty.
		query := &wire.ListChangedKeysRequest{Volume: uint64(v.opened.ID), BaseSnapshot: info.Id, Snapshot: info.Id}
		for shard := uint32(1); shard <= max(v.client.ShardCount(), info.ShardCount) && err == nil; shard++ {
			if _, err = v.client.listChangedKeys(ctx, query, shard, nil); errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.DataMissing) {
				missingIDs, err = append(missingIDs, info.Id), nil
			}
		}
	}
	if err == nil && len(missingIDs) > 0 { // They may have been deleted meanwhile.
		snapshots, err = v.ListSnapshots(ctx)
	}
	for _, info := range snapshots {
		if slices.Contains(missingIDs, info.Id) {
			names = append(names, info.Name)
		}
	}
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	return names, err
}
