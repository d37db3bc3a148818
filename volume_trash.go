package blindfs

import (
	"context"
	"io/fs"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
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

// TrashRestoration is the result of a restore, also of one that has failed halfway.
type TrashRestoration struct {
	// Path is where the entry, or the top of the tree, is now.
	Path          string
	RestoredCount int
	// SkippedCount is the number of removed names below Path that stay in the trash.
	SkippedCount int
	// SkippedJournalIDs are those of them that may be rollback journals, ascending.
	SkippedJournalIDs []uint64
	// FirstRemovalTime is that of the oldest entry that came back below Path, or zero if none did.
	FirstRemovalTime time.Time
}

// ListTrash returns the entries of the trash, newest first. A removed tree has one for each of its files and directories.
func (v *Volume) ListTrash(ctx context.Context) ([]TrashEntry, error) {
	listed, err := v.unwrap().ListTrash(ctx)
	if err != nil {
		return nil, err
	}
	entries := make([]TrashEntry, len(listed))
	for index, entry := range listed {
		entries[index] = TrashEntry(entry)
	}
	return entries, nil
}

// RestoreTrash moves an entry from the trash to destination or, if that is empty, to its Path, whose missing
// directories it creates. It fails with [fs.ErrExist] rather than replace anything.
//
// RestoreTrash moves an entry from the trash to destination or, if that is empty, to its Path, whose missing
// directories it creates. It fails with [fs.ErrExist] rather than replace anything.
//
// A directory comes back with the entries that were removed together with it: after the tree last gained an entry, and
// without a pause of more than a minute. Those removed earlier stay in the trash, as does a rollback journal.
func (v *Volume) RestoreTrash(ctx context.Context, id uint64, destination string) (TrashRestoration, error) {
	result, err := v.unwrap().RestoreTrash(ctx, id, destination)
	return TrashRestoration(result), err
}

// RestoreTrashBelow restores the newest entry of each unused name that was removed below an existing directory at or
// after since, which may be zero. It skips rollback journals.
func (v *Volume) RestoreTrashBelow(ctx context.Context, directory string, since time.Time) (TrashRestoration, error) {
	result, err := v.unwrap().RestoreTrashBelow(ctx, directory, since)
	return TrashRestoration(result), err
}

// PurgeTrash erases entries, a directory with everything that was removed from it. It erases nothing if one of ids does
// not exist. The caller must administer the volume.
func (v *Volume) PurgeTrash(ctx context.Context, ids ...uint64) error {
	return v.unwrap().PurgeTrash(ctx, ids...)
}

// EmptyTrash erases every entry. The caller must administer the volume.
func (v *Volume) EmptyTrash(ctx context.Context) error {
	return v.unwrap().EmptyTrash(ctx)
}

// GetTrashStatus returns the policy and the size of the trash.
func (v *Volume) GetTrashStatus(ctx context.Context) (TrashStatus, error) {
	status, err := v.unwrap().GetTrashStatus(ctx)
	return TrashStatus{TrashPolicy(status.TrashPolicy), status.EntryCount, status.StoredBytes}, err
}

// SetTrashPolicy also applies to the entries that exist. The caller must administer the volume.
func (v *Volume) SetTrashPolicy(ctx context.Context, policy TrashPolicy) error {
	return v.unwrap().SetTrashPolicy(ctx, vfs.TrashPolicy(policy))
}
