package vfs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// TrashEntry is a file, link or directory that was removed or replaced.
type TrashEntry struct {
	ID uint64
	// Path is where a restore puts the entry, so it follows renames of its directories. It is relative if one of them
	// no longer exists, in the volume or in the trash.
	Path string
	// Time is that of the removal.
	Time time.Time
	// WasReplaced is set if another file took the name, as in a put or a rename.
	WasReplaced bool
	Mode        fs.FileMode
	Size        int64
	// AreContentsLost is set for a file whose blocks a recovery has lost, or whose metadata is damaged.
	AreContentsLost bool
	// AreContentsUnchecked is set for a file from before a recovery if servers were unavailable to check its blocks.
	AreContentsUnchecked bool
}

// TrashPolicy bounds a volume's trash. The oldest entries are erased first.
type TrashPolicy struct {
	// Retention counts only the time in which the cluster runs. 0 disables the trash.
	Retention     time.Duration
	MaxEntryCount uint64
	MaxBytes      uint64
}

// TrashStatus is the policy and the size of a volume's trash.
type TrashStatus struct {
	TrashPolicy
	EntryCount uint64
	// StoredBytes counts a file from the time at which it leaves the quota.
	StoredBytes uint64
}

// ListTrash returns the entries of the trash, newest first. A removed tree has one for each of its files and directories.
func (v *Volume) ListTrash(ctx context.Context) (_ []TrashEntry, err error) {
	defer wrapTrashError(ctx, "list trash", &err)
	records, err := v.tree.ListTrash(ctx, 0, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	paths, err := v.resolveTrashPaths(ctx, records)
	if err != nil {
		return nil, err
	}
	entries, uncheckedIndices := make([]TrashEntry, len(records)), []int(nil)
	for index, record := range records {
		entry := TrashEntry{ID: record.ID, Path: paths[index], Time: record.Time, WasReplaced: record.WasReplaced, Mode: record.Info.Mode}
		if entry.AreContentsLost = record.Info.CheckContents() != nil; !entry.AreContentsLost {
			entry.Size = record.Info.Size
		}
		if entry.AreContentsUnchecked = record.PrecedesRecovery && entry.Mode.IsRegular() && !entry.AreContentsLost; entry.AreContentsUnchecked {
			uncheckedIndices = append(uncheckedIndices, index)
		}
		entries[index] = entry
	}
	// A failure leaves the remaining entries unchecked, so that an outage of storage servers does not prevent the listing.
	_ = session.RunWithConcurrency(ctx, trashConcurrency, uncheckedIndices, func(ctx context.Context, index int) error {
		err := v.tree.ProbeTrashRecord(ctx, records[index])
		if entry := &entries[index]; errcode.IsDamage(err) || errors.Is(err, errcode.FileDeleted) {
			entry.AreContentsLost, entry.Size, err = true, 0, nil
		}
		entries[index].AreContentsUnchecked = err != nil
		return err
	})
	slices.Reverse(entries)
	return entries, ctx.Err()
}

// OverwriteInPlace is namespace.Tree.OverwriteInPlace for an overwrite by WriteFileIfUnchanged with expected. It keeps only regular files.
func (v *Volume) OverwriteInPlace(ctx context.Context, path string, expected fs.FileInfo, overwrite func() error) (err error) {
	defer wrapPathError(ctx, "save", path, &err)
	if !expected.Mode().IsRegular() {
		return overwrite()
	}
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if err != nil {
		return err
	}
	return v.tree.OverwriteInPlace(ctx, target.parent, target.getStoredName(), expected.(*fileInfo).info.ID, func(*format.FileID) error { return overwrite() })
}

// wrapTrashError keeps the message of a NotFound or Exists, which names an ID or path that the caller may not know.
func wrapTrashError(ctx context.Context, operation string, err *error) {
	if *err != nil {
		*err = fmt.Errorf("%s: %w", operation, addContextError(ctx, *err))
	}
}

func newMissingTrashEntryError(id uint64) error {
	return errcode.New(errcode.NotFound, "the trash has no entry %d", id)
}

// PurgeTrash erases entries, a directory with everything that was removed from it. It erases nothing if one of ids does
// not exist. The caller must administer the volume.
func (v *Volume) PurgeTrash(ctx context.Context, ids ...uint64) (err error) {
	defer wrapTrashError(ctx, "purge trash", &err)
	if len(ids) == 0 {
		return nil
	}
	records, err := v.tree.ListTrash(ctx, 0, slices.Max(ids))
	if err != nil {
		return err
	}
	isPending, isPurgedDirectory := map[uint64]bool{}, map[format.FileID]bool{}
	for _, id := range ids {
		isPending[id] = true
	}
	var purgedIDs []uint64
	for _, record := range slices.Backward(records) { // A directory is removed after its entries.
		if isPending[record.ID] || isPurgedDirectory[record.Parent] {
			delete(isPending, record.ID)
			purgedIDs, isPurgedDirectory[record.Info.ID] = append(purgedIDs, record.ID), record.Info.Mode.IsDir()
		}
	}
	for _, id := range ids {
		if isPending[id] {
			err = errors.Join(err, newMissingTrashEntryError(id))
		}
	}
	if err != nil {
		return err
	}
	slices.Reverse(purgedIDs) // An interruption then leaves no entry without its directory.
	return v.tree.PurgeTrashRecords(ctx, purgedIDs)
}

// EmptyTrash erases every entry. The caller must administer the volume.
func (v *Volume) EmptyTrash(ctx context.Context) (err error) {
	defer wrapTrashError(ctx, "purge trash", &err)
	return v.tree.EmptyTrash(ctx)
}

// GetTrashStatus returns the policy and the size of the trash.
func (v *Volume) GetTrashStatus(ctx context.Context) (_ TrashStatus, err error) {
	defer wrapTrashError(ctx, "get trash status", &err)
	summary, err := v.tree.GetTrashSummary(ctx)
	return TrashStatus{decodeTrashPolicy(summary.Policy), summary.RecordCount, summary.BlockCount * format.BlockSize}, err
}

func decodeTrashPolicy(policy *wire.TrashPolicy) TrashPolicy {
	return TrashPolicy{policy.GetRetention(), policy.GetMaxRecordCount(), policy.GetMaxBlockCount() * format.BlockSize}
}

// SetTrashPolicy also applies to the entries that exist. The caller must administer the volume.
func (v *Volume) SetTrashPolicy(ctx context.Context, policy TrashPolicy) error {
	return v.UpdateTrashPolicy(ctx, func(current *TrashPolicy) { *current = policy })
}

// UpdateTrashPolicy is SetTrashPolicy for the fields that update changes, atomically. It may call update again.
func (v *Volume) UpdateTrashPolicy(ctx context.Context, update func(*TrashPolicy)) (err error) {
	defer wrapTrashError(ctx, "set trash policy", &err)
	return v.tree.UpdateTrashPolicy(ctx, func(current *wire.TrashPolicy) (*wire.TrashPolicy, error) {
		policy := decodeTrashPolicy(current)
		update(&policy)
		if retention := policy.Retention; retention < 0 || retention%time.Second != 0 || retention/time.Second > math.MaxUint32 {
			return nil, errcode.New(errcode.InvalidArgument, "retention is %v, expected 0 to %d whole seconds", retention, uint32(math.MaxUint32))
		}
		return &wire.TrashPolicy{
			RetentionSeconds: uint32(policy.Retention / time.Second), MaxRecordCount: policy.MaxEntryCount, MaxBlockCount: policy.MaxBytes / format.BlockSize,
		}, nil
	})
}
