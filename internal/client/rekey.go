package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// rekeyLookupBlocks is the most that one lookup covers.
	rekeyLookupBlocks = 65536
	// rekeyCommitBlocks is the most that one commit reseals.
	rekeyCommitBlocks = format.StripeBlocks
)

// RekeyProgress counts the work of Rekey. It can be read while Rekey runs.
type RekeyProgress struct {
	// BlockCount and ValueCount are the numbers of blocks, and of names and attributes, that were resealed.
	BlockCount, ValueCount atomic.Int64
}

// rekeyer reseals the values of a volume that are older than an epoch.
type rekeyer struct {
	*Volume
	epoch    uint32
	progress *RekeyProgress
}

// Rekey reseals every block, length, name and attribute that is under a retired key epoch, and returns
// the epoch that all of them have then reached. Each step is an ordinary conditional mutation that
// changes no plaintext or modification time, so other clients can work meanwhile. It keeps no state:
// after a crash it skips what is done. It ends with a pass that finds nothing.
func (v *Volume) Rekey(ctx context.Context, progress *RekeyProgress) (epoch uint32, err error) {
	current, err := v.client.OpenKeyring(ctx, v.name)
	if err == nil {
		err = v.loadKeys(ctx, current.Epoch())
	}
	if err != nil {
		return 0, err
	}
	r := rekeyer{v, current.Epoch(), progress}
	countResealed := func() int64 { return progress.BlockCount.Load() + progress.ValueCount.Load() }
	for previous := int64(-1); err == nil && countResealed() > previous; {
		previous = countResealed()
		err = r.runPass(ctx)
	}
	return r.epoch, err
}

// runPass goes on after damaged data, so that one bad block does not keep the rest under an old key.
func (r rekeyer) runPass(ctx context.Context) error {
	var firstDamage atomic.Pointer[error]
	for request := (&wire.ListInodesRequest{Volume: uint64(r.id)}); ; {
		page, err := callGroup(ctx, r.client, r.shard, wire.ListInodes, request)
		if err != nil {
			return err
		}
		if len(page.Files) == 0 {
			break
		}
		err = runParallel(ctx, page.Files, func(ctx context.Context, encoded []byte) error {
			id, err := format.ParseID[format.FileID](encoded)
			if err == nil {
				err = r.resealInode(ctx, id)
			}
			if err == nil || errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) {
				return nil
			}
			if err = fmt.Errorf("rekey inode %v: %w", id, err); isDamage(err) {
				firstDamage.CompareAndSwap(nil, &err)
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		request.After = page.Files[len(page.Files)-1]
	}
	if damage := firstDamage.Load(); damage != nil {
		return *damage
	}
	return nil
}

func (r rekeyer) isRetired(sealed []byte) bool {
	return len(sealed) > 0 && seal.GetEpoch(sealed) < r.epoch
}

func (r rekeyer) resealInode(ctx context.Context, id format.FileID) error {
	var view *wire.InodeView
	err := r.retryInodeChange(ctx, id, func(ctx context.Context) (err error) {
		if view, err = r.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true, IncludeExtendedAttributes: true}); err != nil {
			return err
		}
		if err := r.resealVersioned(ctx, id, seal.PurposeAttributes, view.Inode.GetAttributes(), &wire.InodeAttributes{}); err != nil {
			return err
		}
		return r.resealVersioned(ctx, id, seal.PurposeExtendedAttributes, view.ExtendedAttributes, &wire.ExtendedAttributes{})
	})
	switch {
	case err != nil:
		return err
	case view.Inode.GetType() == wire.Inode_DIRECTORY:
		return r.resealNames(ctx, id)
	case view.Inode.GetType() == wire.Inode_FILE:
		return r.resealContents(ctx, r.getFile(id))
	}
	return nil
}

func (r rekeyer) resealVersioned(ctx context.Context, id format.FileID, purpose seal.Purpose, value *wire.VersionedValue, message attributeMessage) error {
	if !r.isRetired(value.GetSealed()) {
		return nil
	}
	err := r.openVersioned(ctx, id, purpose, value, message)
	if err == nil {
		_, err = r.replaceVersioned(ctx, id, purpose, value, message)
	}
	if err == nil {
		r.progress.ValueCount.Add(1)
	}
	return err
}

func (r rekeyer) resealNames(ctx context.Context, directory format.FileID) error {
	request := &wire.ListDirectoryRequest{Volume: uint64(r.id), Directory: directory[:]}
	for more := true; more; more = len(request.PageToken) > 0 {
		page, err := callGroup(ctx, r.client, r.shard, wire.ListDirectory, request)
		if err != nil {
			return err
		}
		err = runParallel(ctx, page.Views, func(ctx context.Context, view *wire.InodeView) error {
			if !r.isRetired(view.SealedName) {
				return nil
			}
			name, child, err := r.openEntry(ctx, directory, view)
			if err != nil {
				return err
			}
			entry := entryName{directory, name}
			_, err = r.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, change *wire.ChangeNamespaceRequest) error {
				key, err := r.buildChangeKey(ctx, keys, entry)
				reseal := &wire.ChangeNamespaceRequest_ResealName{Key: key, Value: entry.buildValue(keys, child)}
				change.Change = &wire.ChangeNamespaceRequest_ResealName_{ResealName: reseal}
				return err
			})
			if err == nil {
				r.progress.ValueCount.Add(1)
			}
			return err
		})
		if err != nil {
			return err
		}
		request.PageToken = page.NextPageToken
	}
	return nil
}

// resealContents makes progress under any load, because a block that it loses to another writer needs
// no resealing.
func (r rekeyer) resealContents(ctx context.Context, f *file) error {
	var damage error
	var damagedGeneration uint64
	backoff := retry.Backoff{Initial: time.Millisecond, Max: time.Second}
	for first, limit := uint64(0), uint64(rekeyCommitBlocks); ; {
		state, retired, next, err := r.findRetired(ctx, f, first, limit)
		switch {
		case err != nil:
			return err
		case len(retired) == 0:
		case damage != nil && state.Generation == damagedGeneration:
			return damage
		default:
			if err = f.resealBlocks(ctx, state, retired); err == nil {
				r.progress.BlockCount.Add(countBlocks(retired))
			}
		}
		switch {
		case err == nil && next >= state.BlockCount:
			return nil
		case err == nil:
			first, limit, damage = next, min(2*limit, rekeyCommitBlocks), nil
		case isDamage(err) && damage == nil:
			damage, damagedGeneration = err, state.Generation // The version may just have been superseded.
		case isDamage(err) && limit == 1:
			return err
		case isDamage(err) || errors.Is(err, errcode.Conflict) || errors.Is(err, errSessionReplaced):
			limit = max(limit/4, 1)
			backoff.Wait(ctx)
		default:
			return err
		}
	}
}

// findRetired returns up to limit of the blocks from first on that are under a retired epoch, and the
// index at which the search continues.
func (r rekeyer) findRetired(ctx context.Context, f *file, first, limit uint64) (state *fileState, retired []extent, next uint64, err error) {
	next = min(first+rekeyLookupBlocks, format.MaxBlockCount)
	request := &wire.LookupRequest{Volume: uint64(r.id), File: f.id[:], Ranges: []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(next - first)}}}
	reply, err := callGroup(ctx, r.client, f.shard, wire.Lookup, request)
	if err != nil {
		return nil, nil, 0, err
	}
	current, err := f.openMap(ctx, reply)
	if err != nil {
		return nil, nil, 0, err
	}
	if len(current.extents) == 0 && next < current.state.BlockCount {
		next, err = r.skipHole(ctx, f, next)
		return current.state, nil, next, err
	}
	for index, found := range current.extents {
		if reply.Extents[index].KeyEpoch >= r.epoch {
			continue
		}
		found.end = min(found.end, found.first+limit)
		retired = append(retired, found)
		if limit -= found.end - found.first; limit == 0 {
			return current.state, retired, found.end, nil
		}
	}
	return current.state, retired, next, nil
}

// skipHole returns an index such that no block from first up to it is under a retired epoch. Such a
// block cannot be written any more, so it is in every generation that is pinned now.
func (r rekeyer) skipHole(ctx context.Context, f *file, first uint64) (uint64, error) {
	snapshot, err := r.Pin(ctx, f.id)
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	offset, err := snapshot.skipHole(ctx, first)
	return getBlockIndex(offset), err
}
