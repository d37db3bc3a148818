package backup

// With Source.ReportLoss, what a cluster has lost stays damaged in the backup, and never reads as a hole.

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// IsLost reports whether every server of a block has answered without a good copy.
func IsLost(err error) bool {
	return errcode.IsDamage(err) && !errors.Is(err, replica.ErrReplicaUnreachable)
}

// FetchEachBlock is FetchWindow with one request for each block of window, which it leaves alone. It ends at the first error of visit.
func FetchEachBlock(ctx context.Context, c *client.Client, volume uint64, window *wire.BackupWindow, isMirror bool, visit func(block *wire.Extent, sealed []byte, err error) error) error {
	for _, extent := range window.Extents {
		for offset := range uint64(extent.BlockCount) {
			block := &wire.Extent{FirstBlock: extent.FirstBlock + offset, BlockCount: 1, WriteId: extent.WriteId, KeyEpoch: extent.KeyEpoch}
			single := &wire.BackupWindow{File: window.File, Extents: []*wire.Extent{block}}
			err := FetchWindow(ctx, c, volume, single, isMirror)
			if err := visit(block, single.SealedBlocks, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchWindow stores zeros in place of a lost block's ciphertext, which fail authentication.
func (b *exporter) fetchWindow(ctx context.Context, window *wire.BackupWindow) error {
	err := FetchWindow(ctx, b.client, b.volume, window, false)
	if b.reportLoss == nil || !IsLost(err) {
		return err
	}
	b.reportLoss(format.FileID(window.File), err)
	window.SealedBlocks = nil
	return FetchEachBlock(ctx, b.client, b.volume, window, false, func(_ *wire.Extent, sealed []byte, err error) error {
		if IsLost(err) {
			sealed, err = make([]byte, format.SealedBlockSize), nil
		}
		window.SealedBlocks = append(window.SealedBlocks, sealed...)
		return err
	})
}

// skipLostContents reports whether a recovery has lost commits of an inode, which then has a name but no window in the backup.
// queueRecords meets any other error again.
func (b *exporter) skipLostContents(ctx context.Context, key *wire.ChangedKey) bool {
	if b.reportLoss == nil {
		return false
	}
	view, err := b.findInode(ctx, key.File, b.header.Snapshot)
	if err == nil && view.State != nil {
		_, err = b.listWindows(ctx, format.FileID(key.File), b.header.Snapshot.Id, &wire.BlockRange{BlockCount: 1})
	}
	if !errors.Is(err, errcode.DataMissing) {
		return false
	}
	b.reportLoss(format.FileID(key.File), err)
	b.lostFiles.Store(format.FileID(key.File), true)
	return true
}

// markLostContents gives the entry of each skipped file an empty state. No other entry of a backup has a state.
func (b *exporter) markLostContents(entries []*wire.ExportedEntry) {
	for _, entry := range entries {
		if _, isLost := b.lostFiles.Load(format.FileID(entry.View.File)); isLost {
			entry.View.State = &wire.FileState{}
		}
	}
}
