package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// transferConcurrency is the number of fragments that one call has in flight.
const transferConcurrency = 8

// runParallel calls task for each item, with bounded concurrency, and returns the first error.
func runParallel[Item any](ctx context.Context, items []Item, task func(context.Context, Item) error) error {
	return runWithConcurrency(ctx, transferConcurrency, items, task)
}

func runWithConcurrency[Item any](ctx context.Context, concurrency int, items []Item, task func(context.Context, Item) error) error {
	if len(items) == 1 {
		return task(ctx, items[0])
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error {
			if err := groupContext.Err(); err != nil {
				return errcode.New(errcode.Unavailable, "transfer stopped: %v", err)
			}
			return task(groupContext, item)
		})
	}
	return group.Wait()
}

// isDamage reports whether err says that no replica has a usable copy of a block version.
func isDamage(err error) bool {
	return errors.Is(err, errcode.DataMissing) || errors.Is(err, errcode.Corrupt)
}

// retryUnreachable repeats use, up to the timeout, while the only copy of a referenced block version
// may be on a replica that cannot be reached.
func (c *Client) retryUnreachable(ctx context.Context, use func() error) error {
	err := use()
	if !errors.Is(err, replica.ErrReplicaUnreachable) {
		return err
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	backoff := retry.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}
	for errors.Is(err, replica.ErrReplicaUnreachable) && backoff.Wait(ctx) {
		err = use()
	}
	return err
}

// fetchBlocks decrypts each block of the ascending extents into getDestination(index). It sends one
// request per window.
func (f *file) fetchBlocks(ctx context.Context, extents []extent, getDestination func(index uint64) []byte) error {
	var windows [][]extent
	lastWindow := ^uint64(0)
	for _, whole := range extents {
		for first, count := range format.SplitRange(whole.first, whole.end-whole.first, format.FragmentBlocks) {
			if window := first / format.FragmentBlocks; window != lastWindow {
				windows, lastWindow = append(windows, nil), window
			}
			pieces := &windows[len(windows)-1]
			*pieces = append(*pieces, whole.getPiece(first, count))
		}
	}
	return runParallel(ctx, windows, func(ctx context.Context, pieces []extent) error {
		return f.fetchPieces(ctx, pieces, getDestination)
	})
}

// fetchPieces reads extents of one window.
func (f *file) fetchPieces(ctx context.Context, pieces []extent, getDestination func(index uint64) []byte) error {
	ctx, cancel := f.volume.client.withTimeout(ctx)
	defer cancel()
	request := &wire.GetRequest{Ranges: make([]*wire.FragmentRange, len(pieces))}
	for index, piece := range pieces {
		request.Ranges[index] = f.newFragmentRange(piece)
	}
	err := f.volume.client.storage.Get(ctx, request, func(sealed []byte) error {
		return f.openBlocks(pieces, sealed, getDestination)
	})
	if err != nil {
		return fmt.Errorf("read blocks [%d, %d) of file %v: %w", pieces[0].first, pieces[len(pieces)-1].end, f.id, err)
	}
	return nil
}

// openBlocks authenticates and decrypts the concatenated blocks of extents.
func (f *file) openBlocks(extents []extent, sealed []byte, getDestination func(index uint64) []byte) error {
	keys := f.getKeys()
	for _, piece := range extents {
		for index := piece.first; index < piece.end; index++ {
			if len(sealed) < format.SealedBlockSize {
				return errcode.New(errcode.Corrupt, "reply ends before block %d", index)
			}
			if err := piece.openBlock(keys, getDestination(index), sealed[:format.SealedBlockSize], index); err != nil {
				return errcode.New(errcode.Corrupt, "block %d, write ID %v: %v", index, piece.writeID, err)
			}
			sealed = sealed[format.SealedBlockSize:]
		}
	}
	return nil
}

func (f *file) newFragmentRange(piece extent) *wire.FragmentRange {
	return &wire.FragmentRange{
		Volume:     uint64(f.volume.id),
		File:       f.id[:],
		WriteId:    piece.writeID[:],
		FirstBlock: piece.first,
		BlockCount: uint32(piece.end - piece.first),
	}
}
