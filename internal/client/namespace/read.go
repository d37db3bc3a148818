package namespace

import (
	"context"
	"io/fs"
	"math"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxDirectoryHints is the number of entries per volume whose subdirectory is remembered.
	maxDirectoryHints = 16384
	// maxRecentHints is the number of looked-up entries, and of inodes, that are remembered for a
	// mutation that follows.
	maxRecentHints = 1024
)

// Entry is a directory entry.
type Entry struct {
	Name string
	Info Info
}

// Stat describes an inode. It works for an unlinked inode until that is reclaimed, and then fails
// with FileDeleted.
func (t *Tree) Stat(ctx context.Context, id format.FileID) (Info, error) {
	if info, isCurrent := t.statLeased(id); isCurrent {
		return info, nil
	}
	view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:]})
	if err != nil {
		return Info{}, err
	}
	return t.openInfo(ctx, id, view)
}

// GetLinkCount returns the number of names of an inode, even if its contents are lost.
func (t *Tree) GetLinkCount(ctx context.Context, id format.FileID) (uint32, error) {
	view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true})
	if err != nil {
		return 0, err
	}
	info, err := t.openChildInfo(ctx, id, view)
	return info.LinkCount, err
}

func (t *Tree) fetchInode(ctx context.Context, request *wire.GetInodeRequest) (*wire.InodeView, error) {
	request.Volume, request.Snapshot = uint64(t.volume.ID), t.volume.SnapshotID
	return session.Call(ctx, t.volume.Client, t.volume.Shard, wire.GetInode, request)
}

// Lookup describes the child of a directory entry.
func (t *Tree) Lookup(ctx context.Context, parent format.FileID, name string) (Info, error) {
	if info, isCurrent, err := t.lookUpLeased(entryName{parent, name}); isCurrent {
		return info, err
	}
	defer t.startListingAfterMisses(ctx, entryName{parent, name})()
	infos, err := t.ResolveFrom(ctx, parent, []string{name})
	if err != nil {
		return Info{}, err
	}
	infos[0].StoredName = "" // A lease does not record it.
	return infos[0], nil
}

// Resolve is ResolveFrom for the root directory.
func (t *Tree) Resolve(ctx context.Context, names []string) ([]Info, error) {
	return t.ResolveFrom(ctx, format.RootID, names)
}

// ResolveFrom looks up each name in the child of the previous one, and returns an Info per name. It
// stops after a symbolic link. With an error, it returns the Infos of the names before the failure.
//
// It takes one round trip, and one more per directory that it has not seen under its current name.
func (t *Tree) ResolveFrom(ctx context.Context, directory format.FileID, names []string) ([]Info, error) {
	infos := make([]Info, 0, len(names))
	for len(infos) < len(names) {
		if err := validateNames(names[len(infos)]); err != nil {
			return infos, err
		}
		steps := t.predictSteps(directory, names[len(infos):])
		response, err := t.fetchEntries(ctx, steps, false)
		if err != nil {
			return infos, err
		}
		views, directoryInode := response.Views, response.Directory
		for i, step := range steps {
			if step.parent != directory {
				break // The prediction was wrong.
			}
			if i == len(views) {
				t.leaseEntry(directoryInode, step, noChild)
				return infos, newNotFoundError(step)
			}
			info, err := t.openStep(ctx, step, views[i])
			if err != nil {
				return infos, err
			}
			t.leaseEntry(directoryInode, step, info.ID)
			infos, directory, directoryInode = append(infos, info), info.ID, views[i].Inode
			if len(infos) == len(names) || info.Mode.Type() == fs.ModeSymlink {
				return infos, nil
			}
			if !info.Mode.IsDir() {
				return infos, errcode.New(errcode.NotDirectory, "%q", step.name)
			}
		}
	}
	return infos, nil
}

func newNotFoundError(missing entryName) error {
	return errcode.New(errcode.NotFound, "no entry %q", missing.name)
}

// predictSteps returns steps for as many names as have a known or hinted parent.
func (t *Tree) predictSteps(parent format.FileID, names []string) []entryName {
	var steps []entryName
	for hinted := true; hinted && len(steps) < min(len(names), wire.MaxResolveSteps); {
		step := entryName{parent, names[len(steps)]}
		if validateNames(step.name) != nil {
			break
		}
		steps = append(steps, step)
		parent, hinted = t.directoryHints.Get(step)
	}
	return steps
}

func (t *Tree) openStep(ctx context.Context, step entryName, view *wire.InodeView) (Info, error) {
	name, child, err := t.verifyEntry(ctx, step, view)
	if err != nil {
		return Info{}, err
	}
	info, err := t.openChildInfo(ctx, child, view)
	if err == nil {
		t.recordLookup(step, info, view.Inode)
	}
	if name != step.name {
		info.StoredName = name
	}
	return info, err
}

func (t *Tree) recordLookup(name entryName, child Info, inode *wire.Inode) {
	t.recordHint(name, child)
	t.recentChildren.Add(name, child.ID)
	t.recentInodes.Add(child.ID, inode)
}

func (t *Tree) recordHint(name entryName, child Info) {
	if child.Mode.IsDir() {
		t.directoryHints.Add(name, child.ID)
	}
}

func (t *Tree) fetchEntries(ctx context.Context, steps []entryName, omitState bool) (response *wire.ResolveNamesResponse, err error) {
	ctx, cancel := t.volume.Client.WithTimeout(ctx)
	defer cancel()
	err = t.volume.Retry(ctx, func() (err error) {
		keys, entryKeys := t.volume.Keys(), make([]*wire.EntryKey, len(steps))
		for i, step := range steps {
			if entryKeys[i], err = t.buildEntryKey(ctx, keys, step, wire.MaxRetiredHashes/len(steps)); err != nil {
				return err
			}
		}
		if response, err = t.resolveKeys(ctx, keys, entryKeys, omitState); err == nil {
			t.recordRetiredHashes(keys, steps, response.Views)
		}
		return err
	})
	return response, err
}

func (t *Tree) resolveKeys(ctx context.Context, keys *seal.Keys, steps []*wire.EntryKey, omitState bool) (*wire.ResolveNamesResponse, error) {
	request := &wire.ResolveNamesRequest{Volume: uint64(t.volume.ID), Snapshot: t.volume.SnapshotID, Steps: steps, OmitState: omitState, KeyEpoch: keys.Epoch()}
	if t.volume.HasOwnKeyring {
		request.KeyEpoch = math.MaxUint32 // No entry has the hash of a later epoch.
	}
	request.IncludeDirectory = t.leases.IsEnabled()
	return metaclient.Call(ctx, t.volume.Client.Meta(), t.volume.Shard, wire.ResolveNames, request)
}

// predictChild returns the child that an entry has, or had at its last lookup. A lookup serves one call.
func (t *Tree) predictChild(ctx context.Context, name entryName) (format.FileID, error) {
	if child, ok := t.recentChildren.Peek(name); ok {
		t.recentChildren.Remove(name)
		return child, nil
	}
	response, err := t.fetchEntries(ctx, []entryName{name}, true)
	if err != nil {
		return format.FileID{}, err
	}
	if len(response.Views) == 0 {
		return format.FileID{}, newNotFoundError(name)
	}
	_, child, err := t.verifyEntry(ctx, name, response.Views[0])
	return child, err
}

// ReadDirectory returns a page of entries, in no meaningful order. cursor is nil for the first page
// and next for each later one; next is nil after the last. A page can be empty. A listing holds every
// entry that exists throughout it exactly once, and no name twice.
func (t *Tree) ReadDirectory(ctx context.Context, id format.FileID, cursor []byte) (entries []Entry, next []byte, err error) {
	entries, _, next, err = t.readPage(ctx, id, cursor)
	return entries, next, err
}

func (t *Tree) readPage(ctx context.Context, id format.FileID, cursor []byte) (entries []Entry, nameHashes [][]byte, next []byte, err error) {
	if leased, entries := t.findLeasedPage(id, cursor); leased != nil {
		return entries, leased.nameHashes, leased.next, nil
	}
	ctx, cancel := t.volume.Client.WithTimeout(ctx)
	defer cancel()
	request := &wire.ListDirectoryRequest{Volume: uint64(t.volume.ID), Snapshot: t.volume.SnapshotID, Directory: id[:], PageToken: cursor}
	page, err := metaclient.Call(ctx, t.volume.Client.Meta(), t.volume.Shard, wire.ListDirectory, request)
	if err != nil {
		return nil, nil, nil, err
	}
	entries, nameHashes = make([]Entry, len(page.Views)), make([][]byte, len(page.Views))
	for i, view := range page.Views {
		name, child, err := t.openEntry(ctx, id, view)
		if err != nil {
			return nil, nil, nil, err
		}
		info, err := t.openChildInfo(ctx, child, view)
		if err != nil {
			return nil, nil, nil, err
		}
		entries[i], nameHashes[i] = Entry{name, info}, view.NameHash
		t.recordHint(entryName{id, name}, info)
	}
	t.leasePage(ctx, id, cursor, page, entries)
	// The copy is nil for an empty token, and does not keep the page in memory.
	return entries, nameHashes, append([]byte(nil), page.NextPageToken...), nil
}
