package mount

import (
	"context"
	"io/fs"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// dotCount is the number of entries that precede the stored ones: "." and "..".
const dotCount = 2

// listing is the current page of an open directory. The offset of a stored entry is dotCount plus its
// position in the directory, so changes to other entries do not move it.
//
// The kernel may consume only a part of a reply and continue from there. A reply therefore never
// spans pages, so that continuing needs no page that is gone.
type listing struct {
	// mutex is uncontended, because the kernel serializes the reads of an open directory.
	mutex sync.Mutex
	// page has the entries from startOffset until endOffset. The Position of each is its offset.
	page                   []namespace.PositionedEntry
	startOffset, endOffset uint64
	// next is the cursor of the following page, or nil if there is none.
	next []byte
}

// seek returns the entries of one page from offset on. It returns none at the end of the directory.
func (l *listing) seek(ctx context.Context, f *fileSystem, directory *node, offset uint64) ([]namespace.PositionedEntry, error) {
	if offset == 0 || offset < l.startOffset || offset > l.endOffset {
		l.page, l.endOffset, l.next = nil, offset, namespace.NewDirectoryCursor(max(offset, dotCount)-dotCount)
	}
	l.startOffset = offset
	for {
		for len(l.page) > 0 && l.page[0].Position < offset {
			l.page = l.page[1:]
		}
		if len(l.page) > 0 || l.next == nil {
			return l.page, nil
		}
		if err := l.fetchNextPage(ctx, f, directory); err != nil {
			return nil, err
		}
	}
}

func (l *listing) fetchNextPage(ctx context.Context, f *fileSystem, directory *node) error {
	f.prefetcher.WaitForPrefetch(ctx, directory.id)
	entries, next, err := f.volume.ReadDirectoryWithPositions(ctx, directory.id, l.next)
	if err != nil {
		return err
	}
	f.prefetcher.RecordListing(f.lifetime, directory.id, directory.lastSeen.Load().parent, entries)
	l.page, l.next = []namespace.PositionedEntry{
		{Position: 0, Entry: namespace.Entry{Name: ".", Info: namespace.Info{ID: directory.id, Mode: fs.ModeDir}}},
		{Position: 1, Entry: namespace.Entry{Name: "..", Info: namespace.Info{ID: directory.lastSeen.Load().parent, Mode: fs.ModeDir}}},
	}, next
	l.endOffset = max(l.endOffset, dotCount)
	for _, entry := range entries {
		entry.Position = max(entry.Position+dotCount, l.endOffset)
		l.page, l.endOffset = append(l.page, entry), entry.Position+1
	}
	return nil
}

func (f *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.recheckPermission(f.nodes.get(in.NodeId), in.Caller, fuse.R_OK) != nil {
		return fuse.EACCES
	}
	id := f.nodes.get(in.NodeId).id
	out.Fh = f.handles.add(&openHandle{fileID: id, hold: f.volume.Open(id)})
	f.directoryWatches.addWatch(f, f.nodes.get(in.NodeId), f.handles.get(out.Fh), in.Pid)
	return fuse.OK
}

func (f *fileSystem) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, directory *node) error {
		f.directoryWatches.recordListing(f.handles.get(in.Fh))
		position := &f.handles.get(in.Fh).listing
		position.mutex.Lock()
		defer position.mutex.Unlock()
		entries, err := position.seek(ctx, f, directory, in.Offset)
		for _, entry := range entries {
			inodeNumber := f.nodes.getInodeNumber(entry.Info.ID)
			if entry.Name == ".." && directory.id == format.RootID {
				inodeNumber = getInodeNumber(format.RootID) // That of the mountpoint.
			}
			if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Ino: inodeNumber, Mode: encodeMode(entry.Info.Mode), Off: entry.Position + 1}) {
				break
			}
		}
		return err
	})
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.directoryWatches.removeWatch(f.handles.get(in.Fh))
	f.handles.release(in.Fh)
}
