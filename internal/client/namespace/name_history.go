package namespace

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// TracedEntry is what has become of an entry. It is not authenticated, so the caller must look it up.
type TracedEntry struct {
	// LinkCount and ChangeIndex are those of the inode.
	LinkCount   uint32
	ChangeIndex uint64
	// IsUnchanged is set if no rename or removal of the entry is on record.
	IsUnchanged bool
	Parent      format.FileID
	// HasName reports whether the entry has name in Parent. It is nil unless its history is known and ends with a rename.
	HasName func(name string) bool
}

// TraceEntry follows the renames of an entry that the inode id had at changeIndex. Below feature level 4 it finds none.
func (t *Tree) TraceEntry(ctx context.Context, id, parent format.FileID, name string, changeIndex uint64) (TracedEntry, error) {
	isSupported, err := t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel4)
	if err != nil {
		return TracedEntry{}, err
	}
	view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true, IncludeUnexported: isSupported})
	inode := view.GetInode()
	traced := TracedEntry{LinkCount: inode.GetLinkCount(), ChangeIndex: inode.GetChangeIndex()}
	if err != nil || inode.GetNameHistoryIndex() > changeIndex {
		return traced, err
	}
	var last *wire.NameChange
	digests := t.listEntryDigests(entryName{parent, name})
	for _, change := range inode.GetNameChanges() {
		if change.ChangeIndex > changeIndex && (change.Source == 0 || slices.Contains(digests, change.Source)) {
			if last, digests = change, []uint64{change.Destination}; change.Destination == 0 {
				return traced, nil
			}
		}
	}
	if traced.IsUnchanged = last == nil; last != nil {
		copy(traced.Parent[:], last.DestinationParent)
		traced.HasName = func(name string) bool {
			return slices.Contains(t.listEntryDigests(entryName{traced.Parent, name}), last.Destination)
		}
	}
	return traced, nil
}

// listEntryDigests returns the wire.DigestEntry that an entry has if it was added in each key epoch.
func (t *Tree) listEntryDigests(entry entryName) (digests []uint64) {
	keys := t.volume.Keys().File(entry.parent)
	for epoch := range keys.Epoch() {
		digests = append(digests, wire.DigestEntry(entry.parent[:], keys.HashName(entry.name, epoch+1)))
	}
	return digests
}
