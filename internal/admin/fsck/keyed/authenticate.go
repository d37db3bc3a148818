package keyed

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// openSnapshotKeyrings returns the snapshots that have a keyring of their own, with nil for each that the device cannot open.
func openSnapshotKeyrings(ctx context.Context, volume *client.Volume) (views []*client.Volume, err error) {
	snapshots, err := volume.ListSnapshots(ctx)
	for _, info := range snapshots {
		if !info.HasOwnKeyring {
			continue
		}
		switch view, err := volume.OpenSnapshot(ctx, info.Name); {
		case err == nil || errors.Is(err, session.ErrNoSnapshotKey):
			views = append(views, view)
		case !isRemoved(err):
			return nil, err
		}
	}
	return views, err
}

// authenticateBlocks fails with Corrupt only if the device has every keyring of the volume, and none accepts the blocks.
func (v checkedVolume) authenticateBlocks(ctx context.Context, blocks *wire.FragmentRange, sealed []byte) error {
	err := v.opened.AuthenticateBlocks(ctx, blocks, sealed)
	if !errors.Is(err, errcode.Corrupt) {
		return err
	}
	for _, view := range v.keyedSnapshots {
		if view == nil {
			err = session.ErrNoSnapshotKey
		} else if view.AuthenticateBlocks(ctx, blocks, sealed) == nil {
			return nil
		}
	}
	return err
}
