package client

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// VisitChangedKeys sends query to every shard, and calls visit once for each key, in order. It holds one page per shard.
//
// It skips an added shard that lacks a snapshot: a shard that was added later has only new files,
// whose inodes are listed. So the caller must check afterwards that neither snapshot was deleted.
func (c *Client) VisitChangedKeys(ctx context.Context, query *wire.ListChangedKeysRequest, visit func(*wire.ChangedKey) error) error {
	cluster, err := c.RefreshCluster(ctx)
	if err != nil {
		return err
	}
	pages := make([][]*wire.ChangedKey, cluster.CountShards())
	for index := range pages {
		if pages[index], err = c.listChangedKeys(ctx, query, uint32(index+1), query.After); err != nil {
			return err
		}
	}
	for {
		var next *wire.ChangedKey
		for _, page := range pages {
			if len(page) > 0 && (next == nil || bytes.Compare(page[0].Encode(), next.Encode()) < 0) {
				next = page[0]
			}
		}
		if next == nil {
			return nil
		}
		if len(next.File) != format.IDSize {
			return errcode.New(errcode.Corrupt, "changed key has a file ID of %d bytes, expected %d", len(next.File), format.IDSize)
		}
		err, after := visit(next), next.Encode()
		for index, page := range pages {
			if err == nil && len(page) > 0 && bytes.Equal(page[0].Encode(), after) {
				if pages[index] = page[1:]; len(page) == 1 {
					pages[index], err = c.listChangedKeys(ctx, query, uint32(index+1), after)
				}
			}
		}
		if err != nil {
			return err
		}
	}
}

func (c *Client) listChangedKeys(ctx context.Context, query *wire.ListChangedKeysRequest, shard uint32, after []byte) ([]*wire.ChangedKey, error) {
	request := &wire.ListChangedKeysRequest{Shard: shard, Volume: query.Volume, BaseSnapshot: query.BaseSnapshot, Snapshot: query.Snapshot, After: after, IsMirror: query.IsMirror}
	page, err := session.Call(ctx, c.Client, shard, wire.ListChangedKeys, request)
	if errors.Is(err, errcode.FileDeleted) && shard > c.ShardCount() {
		return nil, nil
	}
	return page.GetKeys(), err
}

var errTooManyChanges = errors.New("too many inodes have changed")

// ListChangedInodes returns the inodes whose attributes, contents or entries can differ between the snapshot v and
// later. isKnown is false if there are more than limit, a shard may have lost a snapshot, or later is not a later state
// of the same volume. The list is complete if CheckSnapshotExists succeeds afterwards for both.
func (v *Volume) ListChangedInodes(ctx context.Context, later *Volume, limit int) (ids []format.FileID, isKnown bool, err error) {
	query := &wire.ListChangedKeysRequest{Volume: uint64(v.opened.ID), BaseSnapshot: v.GetSnapshotID(), Snapshot: later.GetSnapshotID()}
	if !v.IsSameVolume(later) || query.BaseSnapshot == 0 || query.Snapshot != 0 && query.Snapshot < query.BaseSnapshot {
		return nil, false, nil
	}
	err = v.client.VisitChangedKeys(ctx, query, func(key *wire.ChangedKey) error {
		if id := format.FileID(key.File); len(ids) == 0 || ids[len(ids)-1] != id {
			ids = append(ids, id)
		}
		if len(ids) > limit {
			return errTooManyChanges
		}
		return nil
	})
	if errors.Is(err, errTooManyChanges) || errors.Is(err, errcode.DataMissing) {
		return nil, false, nil
	}
	return ids, true, err
}

// CheckSnapshotExists fails with FileDeleted if v is a snapshot that was deleted.
func (v *Volume) CheckSnapshotExists(ctx context.Context) error {
	if v.GetSnapshotID() == 0 {
		return nil
	}
	snapshots, err := v.ListSnapshots(ctx)
	if err == nil && !slices.ContainsFunc(snapshots, func(info *wire.SnapshotInfo) bool { return info.Id == v.GetSnapshotID() }) {
		err = errcode.New(errcode.FileDeleted, "snapshot %d was deleted", v.GetSnapshotID())
	}
	return err
}
