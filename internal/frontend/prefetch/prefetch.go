// Package prefetch detects that a program walks a tree, and fetches the listings and small files that it will probably
// ask for next. The program then waits for about one round trip per directory, instead of one per file.
//
// A prefetch is a read without a result, which the file audit tells from a program's. It only fills the caches that read leases validate, so it
// cannot make an answer stale. Its decisions depend on block counts and never on lengths, since servers can observe them.
package prefetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxStepInterval is the longest pause within a walk. It tells a program from a person at a shell.
	maxStepInterval = time.Second
	// stepSize is how many files a read prefetches, and how many children and siblings a listing does. It bounds the
	// waste if the walk ends.
	stepSize = 16
	// maxFileBlocks is the largest read that the block cache keeps.
	maxFileBlocks = 32
	// maxDirectoryBlocks keeps the files of one directory from evicting each other.
	maxDirectoryBlocks = 2048

	maxDirectories = 256
	maxFiles       = 8192
	maxTasks       = 128
	taskTimeout    = 10 * time.Second
)

type smallFile struct {
	id         format.FileID
	blockCount uint64
}

// directory is the last page that a program has listed of a directory.
type directory struct {
	// stepTime is that of the listing, or of the last listing or read of a child.
	stepTime time.Time
	// isInWalk is set once a listing of a child has followed a step.
	isInWalk bool
	// subdirectories and files have been neither used nor prefetched.
	subdirectories []format.FileID
	files          []smallFile
}

// Prefetcher serves one volume, and predicts only opens without read leases. It is safe for concurrent use.
type Prefetcher struct {
	volume *vfs.Inodes

	mutex       sync.Mutex
	directories *simplelru.LRU[format.FileID, *directory]
	// tasks has the prefetches in progress. Each closes its channel when it ends.
	tasks map[format.FileID]chan struct{}
	// unreadFiles has the directory of each small file that was listed and not read since.
	unreadFiles *simplelru.LRU[format.FileID, format.FileID]
	// readTimes are those of the last two reads of unreadFiles, the earlier first.
	readTimes [2]time.Time
	opens     openHistory
}

// New returns a Prefetcher for volume.
func New(volume *vfs.Inodes) *Prefetcher {
	p := &Prefetcher{volume: volume, tasks: map[format.FileID]chan struct{}{}}
	// These fail only for a size below 1.
	p.directories, _ = simplelru.NewLRU[format.FileID, *directory](maxDirectories, nil)
	p.unreadFiles, _ = simplelru.NewLRU[format.FileID, format.FileID](maxFiles, nil)
	p.opens.pages, _ = simplelru.NewLRU[format.FileID, *unopenedFiles](maxFiles, nil)
	return p
}

// RecordListing takes a page that a program has listed. The prefetches that it starts end with lifetime.
func (p *Prefetcher) RecordListing(lifetime context.Context, id, parentID format.FileID, entries []namespace.PositionedEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.opens.addPage(entries); !p.volume.HasReadLeases() {
		return
	}
	listed := p.addDirectory(id, entries)
	parent, ok := p.directories.Get(parentID)
	if !ok || parent == listed {
		return
	}
	parent.subdirectories = slices.DeleteFunc(parent.subdirectories, func(sibling format.FileID) bool { return sibling == id })
	if parent.isInWalk = parent.isInWalk || isRecent(parent.stepTime); parent.isInWalk {
		p.prefetchFiles(lifetime, listed)
		p.prefetchListings(lifetime, listed)
		p.prefetchListings(lifetime, parent)
	}
}

// RecordRead takes a read of the first block of a file, before it starts.
func (p *Prefetcher) RecordRead(lifetime context.Context, id format.FileID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	parentID, ok := p.unreadFiles.Peek(id)
	if !ok {
		return
	}
	p.unreadFiles.Remove(id)
	p.readTimes = [2]time.Time{p.readTimes[1], time.Now()}
	if parent, ok := p.directories.Get(parentID); ok {
		parent.stepTime = time.Now()
		parent.files = slices.DeleteFunc(parent.files, func(file smallFile) bool { return file.id == id })
		p.prefetchFiles(lifetime, parent)
	}
}

// WaitForPrefetch returns once no prefetch of a file or directory is in progress, or ctx ends. A read that did not
// wait would repeat its requests.
func (p *Prefetcher) WaitForPrefetch(ctx context.Context, id format.FileID) {
	p.mutex.Lock()
	ended, ok := p.tasks[id]
	p.mutex.Unlock()
	if ok {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// ClearHistory frees the record of past walks, for a client that has become idle.
func (p *Prefetcher) ClearHistory() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.directories.Purge()
	p.unreadFiles.Purge()
	p.opens.pages.Purge()
}

func isRecent(stepTime time.Time) bool { return time.Since(stepTime) < maxStepInterval }

func (p *Prefetcher) addDirectory(id format.FileID, entries []namespace.PositionedEntry) *directory {
	added := &directory{stepTime: time.Now()}
	var blockCount uint64
	for _, entry := range entries {
		switch info := entry.Info; {
		case info.Mode.IsDir():
			added.subdirectories = append(added.subdirectories, info.ID)
		case info.Mode.IsRegular() && info.BlockCount <= maxFileBlocks && blockCount+info.BlockCount <= maxDirectoryBlocks:
			added.files = append(added.files, smallFile{info.ID, info.BlockCount})
			p.unreadFiles.Add(info.ID, id)
			blockCount += info.BlockCount
		}
	}
	p.directories.Add(id, added)
	return added
}

func (p *Prefetcher) prefetchListings(lifetime context.Context, parent *directory) {
	for _, id := range takeStep(&parent.subdirectories) {
		p.startTask(lifetime, id, func(ctx context.Context) { _, _, _ = p.volume.ReadDirectory(ctx, id, namespace.NewDirectoryCursor(0)) })
	}
}

// prefetchFiles does nothing unless the walk reads files.
func (p *Prefetcher) prefetchFiles(lifetime context.Context, parent *directory) {
	if !isRecent(p.readTimes[0]) {
		return
	}
	for _, file := range takeStep(&parent.files) {
		p.startTask(lifetime, file.id, func(ctx context.Context) { _ = p.volume.Prefetch(ctx, file.id, file.blockCount) })
	}
}

// takeStep removes up to stepSize items from queue.
func takeStep[Item any](queue *[]Item) (taken []Item) {
	count := min(len(*queue), stepSize)
	taken, *queue = (*queue)[:count], (*queue)[count:]
	return taken
}

// startTask drops read if maxTasks are running. The program's own call then fetches the data, and reports any error.
func (p *Prefetcher) startTask(lifetime context.Context, id format.FileID, read func(context.Context)) {
	if p.tasks[id] != nil || len(p.tasks) >= maxTasks {
		return
	}
	p.tasks[id] = make(chan struct{})
	go func() {
		ctx, cancel := context.WithTimeout(lifetime, taskTimeout)
		defer cancel()
		read(ctx)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		close(p.tasks[id])
		delete(p.tasks, id)
	}()
}
