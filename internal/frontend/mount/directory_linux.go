package mount

import (
	"context"
	"io/fs"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client"
)

// listing is the position of an open directory. An offset is the number of preceding entries.
//
// The kernel may consume only a part of a reply and continue from there. A reply therefore never
// spans pages, so that continuing needs no page that is gone.
type listing struct {
	// mutex is uncontended, because the kernel serializes the reads of an open directory.
	mutex      sync.Mutex
	page       []client.Entry
	pageOffset uint64
	next       []byte
	isLastPage bool
	// fetchTime and changeCount are the time and activityMonitor.changeCount before the page was fetched.
	fetchTime   time.Time
	changeCount uint64
}

// seek returns the rest of the page that holds offset. It is empty at the end of the directory.
func (l *listing) seek(ctx context.Context, f *fileSystem, directory *node, offset uint64) ([]client.Entry, error) {
	if offset == 0 || offset < l.pageOffset {
		l.page, l.pageOffset, l.next, l.isLastPage = nil, 0, nil, false
	}
	for offset >= l.pageOffset+uint64(len(l.page)) {
		if l.isLastPage {
			return nil, nil
		}
		l.fetchTime, l.changeCount = time.Now(), f.activity.changeCount.Load()
		page, next, err := f.volume.ReadDirectory(ctx, directory.id, l.next)
		if err != nil {
			return nil, err
		}
		if l.next == nil {
			page = append([]client.Entry{
				{Name: ".", Info: client.Info{ID: directory.id, Mode: fs.ModeDir}},
				{Name: "..", Info: client.Info{ID: directory.lastSeen.Load().parent, Mode: fs.ModeDir}},
			}, page...)
		}
		l.page, l.pageOffset, l.next, l.isLastPage = page, l.pageOffset+uint64(len(l.page)), next, next == nil
	}
	return l.page[offset-l.pageOffset:], nil
}

func (f *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = f.handles.add(&openHandle{hold: f.volume.Open(f.nodes.get(in.NodeId).id)})
	return fuse.OK
}

func (f *fileSystem) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.listEntries(interrupt, in, func(_ *listing, entry fuse.DirEntry, _ client.Info) bool { return out.AddDirEntry(entry) })
}

// ReadDirPlus also fills the kernel's cache, unless that could hide a change that this mount has made.
func (f *fileSystem) ReadDirPlus(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.listEntries(interrupt, in, func(position *listing, entry fuse.DirEntry, info client.Info) bool {
		cached := out.AddDirLookupEntry(entry)
		timeout := f.options.CacheTimeout - time.Since(position.fetchTime)
		isCurrent := !f.volume.IsBuffering(info.ID) && position.changeCount == f.activity.changeCount.Load()
		if cached != nil && timeout > 0 && isCurrent && entry.Name != "." && entry.Name != ".." {
			f.addEntry(requestOrigin{}, entry.Name, info, timeout, cached)
		}
		return cached != nil
	})
}

// listEntries calls add for the entries from the request's offset, until it reports that the reply is full.
func (f *fileSystem) listEntries(interrupt <-chan struct{}, in *fuse.ReadIn, add func(*listing, fuse.DirEntry, client.Info) bool) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, directory *node) error {
		position := &f.handles.get(in.Fh).listing
		position.mutex.Lock()
		defer position.mutex.Unlock()
		entries, err := position.seek(ctx, f, directory, in.Offset)
		for _, entry := range entries {
			directory.allowName(entry.Name)
			if !add(position, fuse.DirEntry{Name: entry.Name, Ino: getInodeNumber(entry.Info.ID), Mode: encodeMode(entry.Info.Mode)}, entry.Info) {
				break
			}
		}
		return err
	})
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { f.handles.release(in.Fh) }
