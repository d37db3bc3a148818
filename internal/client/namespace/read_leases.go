package namespace

// The facts about a leased inode are its attributes and extended attributes and, for a directory, its entries and
// the pages of its listing. Only reads use them. A change depends on the shard's checks alone.

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

type (
	// inodeFactKey is the key of an openedInode whose view has only the inode.
	inodeFactKey struct{}
	// extendedFactKey is the key of the sealed extended attributes, a *wire.VersionedValue that may be nil.
	extendedFactKey struct{}
	// entryFactKey is a folded name, and the key of a readlease.Child, which can be noChild.
	entryFactKey string
	// completenessFactKey is present if every entry of the directory has a fact.
	completenessFactKey struct{}
	// pageFactKey is a cursor, and the key of a *directoryPage.
	pageFactKey string
)

// inodeFactBytes is the memory of an openedInode, apart from its sealed and its opened attributes.
const inodeFactBytes = 512

// noChild is the child of a missing entry. No entry names the root.
var noChild = format.RootID

// directoryPage is a page of a listing, without the inodes.
type directoryPage struct {
	// changeIndex is that of the directory. The page is void once an own change has raised it.
	changeIndex uint64
	names       []string
	nameHashes  [][]byte
	next        []byte
}

func getLeasedObject(id format.FileID) readlease.Object { return readlease.Object{File: id} }

func getLeasedVersion(inode *wire.Inode) readlease.Version {
	return readlease.Version{Number: inode.GetChangeIndex()}
}

func newEntryFact(name string, child format.FileID) readlease.Fact {
	return readlease.Fact{Key: entryFactKey(name), Value: readlease.Child(child), Size: len(name) + 2*format.IDSize}
}

func newCompletenessFact() readlease.Fact {
	return readlease.Fact{Key: completenessFactKey{}, Value: true}
}

// newExtendedFact, like newFact, keeps a copy, so that the reply can be freed.
func newExtendedFact(sealed *wire.VersionedValue) readlease.Fact {
	return readlease.Fact{Key: extendedFactKey{}, Value: proto.CloneOf(sealed), Size: sealed.SizeVT()}
}

func (o openedInode) newFact() readlease.Fact {
	o.view = &wire.InodeView{Inode: proto.CloneOf(o.view.Inode)}
	return readlease.Fact{Key: inodeFactKey{}, Value: o, Size: inodeFactBytes + o.view.SizeVT() + o.attributes.SizeVT()}
}

// leaseInode asks for a read lease on an inode that a read has returned. The reply to a change does not
// qualify, because a later command of the same Raft entry can change the inode again, and gives it the same index.
func (t *Tree) leaseInode(opened openedInode, facts ...readlease.Fact) {
	if inode := opened.view.Inode; t.leases.IsEnabled() && inode.LinkCount > 0 {
		t.leases.Put(getLeasedObject(opened.id), getLeasedVersion(inode), append(facts, opened.newFact())...)
	}
}

// leaseNewInode is leaseInode for the reply to a creation. No other client knew the ID, so the rest of the Raft entry
// can only have unlinked the inode, which then gets no lease.
func (t *Tree) leaseNewInode(opened openedInode) {
	if opened.view.Inode.Type == wire.Inode_DIRECTORY {
		t.leaseInode(opened, newExtendedFact(nil), newCompletenessFact())
	} else {
		t.leaseInode(opened, newExtendedFact(nil))
	}
}

// resumeContentsLease counts as a use of the lease on a file's contents. If the leases of its shard are suspended, their
// renewal so runs during the caller's next request.
func (t *Tree) resumeContentsLease(id format.FileID) {
	t.leases.View(func(view *readlease.View) bool {
		_, ok := content.GetLeasedInfo(view, id)
		return ok
	})
}

// leaseEntry records the result of a lookup. directory was read together with it, or is nil.
func (t *Tree) leaseEntry(directory *wire.Inode, entry entryName, child format.FileID) {
	if directory != nil {
		t.leases.Put(getLeasedObject(entry.parent), getLeasedVersion(directory), newEntryFact(t.foldEntry(entry).name, child))
	}
}

// leasePage records the page of a listing that starts at cursor.
func (t *Tree) leasePage(ctx context.Context, id format.FileID, cursor []byte, response *wire.ListDirectoryResponse, entries []Entry) {
	if response.Directory == nil || !t.leases.IsEnabled() {
		return
	}
	page := &directoryPage{changeIndex: response.Directory.ChangeIndex, next: append([]byte(nil), response.NextPageToken...)}
	facts := []readlease.Fact{{Key: pageFactKey(cursor), Value: page, Size: len(entries) * 3 * wire.NameHashSize}}
	for i, entry := range entries {
		page.names, page.nameHashes = append(page.names, entry.Name), append(page.nameHashes, slices.Clone(response.Views[i].NameHash))
		facts = append(facts, newEntryFact(t.GetNameFolding().Fold(entry.Name), entry.Info.ID))
	}
	if uint64(len(entries)) == response.Directory.EntryCount {
		facts = append(facts, newCompletenessFact())
	}
	if opened, err := t.openInode(ctx, id, &wire.InodeView{Inode: response.Directory}); err == nil {
		t.leaseInode(opened, facts...)
	}
}

func getLeasedInfo(view *readlease.View, id format.FileID) (info Info, inode *wire.Inode, ok bool) {
	opened, ok := view.Get(getLeasedObject(id), inodeFactKey{}).(openedInode)
	if !ok {
		return Info{}, nil, false
	}
	contents := opened.describeAsContents()
	if opened.view.Inode.Type == wire.Inode_FILE {
		contents, ok = content.GetLeasedInfo(view, id)
	}
	return opened.buildInfo(contents), opened.view.Inode, ok
}

func (t *Tree) getLeasedChild(view *readlease.View, entry entryName) (child format.FileID, ok bool) {
	if child, ok := view.Get(getLeasedObject(entry.parent), entryFactKey(t.foldEntry(entry).name)).(readlease.Child); ok {
		return format.FileID(child), true
	}
	return noChild, view.Get(getLeasedObject(entry.parent), completenessFactKey{}) != nil
}

func (t *Tree) statLeased(id format.FileID) (info Info, isCurrent bool) {
	isCurrent = t.leases.View(func(view *readlease.View) (ok bool) {
		info, _, ok = getLeasedInfo(view, id)
		return ok
	})
	return info, isCurrent
}

// lookUpLeased returns the result of Lookup if isCurrent is set.
func (t *Tree) lookUpLeased(entry entryName) (info Info, isCurrent bool, err error) {
	var inode *wire.Inode
	isCurrent = t.leases.View(func(view *readlease.View) bool {
		child, ok := t.getLeasedChild(view, entry)
		if child != noChild {
			info, inode, ok = getLeasedInfo(view, child)
		}
		return ok
	})
	switch {
	case !isCurrent:
		return Info{}, false, nil
	case inode == nil || len(entry.name) > seal.MaxNameLength: // A name that is too long can be a spelling of one that fits.
		return Info{}, true, cmp.Or(validateNames(entry.name), newNotFoundError(entry))
	}
	t.recordLookup(entry, info, inode)
	return info, true, nil
}

// findLeasedPage returns a nil page if the listing needs a request.
func (t *Tree) findLeasedPage(id format.FileID, cursor []byte) (page *directoryPage, entries []Entry) {
	isCurrent := t.leases.View(func(view *readlease.View) bool {
		directory, _, ok := getLeasedInfo(view, id)
		if page, _ = view.Get(getLeasedObject(id), pageFactKey(cursor)).(*directoryPage); !ok || page == nil || page.changeIndex != directory.ChangeIndex {
			return false
		}
		for _, name := range page.names {
			child, _ := t.getLeasedChild(view, entryName{id, name})
			info, _, ok := getLeasedInfo(view, child)
			if !ok || child == noChild {
				return false
			}
			entries = append(entries, Entry{name, info})
		}
		return true
	})
	if !isCurrent {
		return nil, nil
	}
	return page, entries
}

// callChange sends a change, and keeps this client's read leases on the inodes that the reply describes. entries
// are those that the change sets or removes, for a rename the source first.
func (t *Tree) callChange(ctx context.Context, request *wire.ChangeNamespaceRequest, entries []entryName) (*wire.InodeView, error) {
	change := t.leases.BeginChange()
	if change == nil {
		return metaclient.Call(ctx, t.volume.Client.Meta(), t.volume.Shard, wire.ChangeNamespace, request)
	}
	defer change.End()
	newFacts := t.invalidateFacts(change, request, entries)
	if create := request.GetCreate(); create.GetKey() != nil {
		change.RequestNewInode(getLeasedObject(format.FileID(create.File)))
	}
	request.OwnLeases = change.OwnLeases
	reply, err := metaclient.Call(ctx, t.volume.Client.Meta(), t.volume.Shard, wire.ChangeNamespace, request)
	for _, changed := range reply.GetChangedInodes() {
		id, parseErr := format.ParseID[format.FileID](changed.File)
		if opened, openErr := t.openInode(ctx, id, &wire.InodeView{Inode: changed.Inode}); parseErr == nil && openErr == nil {
			change.Confirm(getLeasedObject(id), getLeasedVersion(changed.Inode), append(newFacts[id], opened.newFact())...)
			if slices.Equal(changed.File, request.GetCreate().GetFile()) {
				change.ConfirmNewInode(getLeasedObject(id), changed.LeaseIncarnation)
			}
		}
	}
	return reply, err
}

// invalidateFacts drops what request can affect, and returns by inode the facts that hold if it succeeds.
func (t *Tree) invalidateFacts(change *readlease.Change, request *wire.ChangeNamespaceRequest, entries []entryName) map[format.FileID][]readlease.Fact {
	newFacts := map[format.FileID][]readlease.Fact{}
	if set := request.GetSetAttributes(); set != nil {
		id := format.FileID(set.File)
		opened, isKnown := change.Invalidate(getLeasedObject(id), inodeFactKey{}).(openedInode)
		if set.Extended {
			change.Invalidate(getLeasedObject(id), extendedFactKey{})
			newFacts[id] = append(newFacts[id], newExtendedFact(set.Value))
		} else if parent, err := format.ParseID[format.FileID](opened.view.GetInode().GetParent()); isKnown && err == nil {
			change.Invalidate(getLeasedObject(parent), inodeFactKey{}) // Its change index covers its subdirectories.
		}
	}
	for i, newChild := range listNewChildren(request) {
		entry, directory := t.foldEntry(entries[i]), getLeasedObject(entries[i].parent)
		change.Invalidate(directory, inodeFactKey{})
		// The entry would count as missing if its fact were dropped first.
		if change.Invalidate(directory, completenessFactKey{}) != nil {
			newFacts[entry.parent] = append(newFacts[entry.parent], newCompletenessFact())
		}
		oldChild, isKnown := change.Invalidate(directory, entryFactKey(entry.name)).(readlease.Child)
		if isKnown && format.FileID(oldChild) != noChild {
			change.Invalidate(getLeasedObject(format.FileID(oldChild)), inodeFactKey{})
		}
		if newChild != noChild {
			change.Invalidate(getLeasedObject(newChild), inodeFactKey{})
		}
		newFacts[entry.parent] = append(newFacts[entry.parent], newEntryFact(entry.name, newChild))
	}
	return newFacts
}

// listNewChildren returns the children that a successful change gives its entries.
func listNewChildren(request *wire.ChangeNamespaceRequest) []format.FileID {
	switch rename := request.GetRename(); {
	case request.GetCreate().GetKey() != nil:
		return []format.FileID{format.FileID(request.GetCreate().File)}
	case request.GetLink() != nil:
		return []format.FileID{format.FileID(request.GetLink().Value.Child)}
	case request.GetRemove() != nil:
		return []format.FileID{noChild}
	case rename.GetSourceValue() != nil:
		return []format.FileID{format.FileID(rename.SourceValue.Child), format.FileID(rename.DestinationValue.Child)}
	case rename != nil:
		return []format.FileID{noChild, format.FileID(rename.DestinationValue.Child)}
	}
	return nil
}
