package dav

// A COPY is ordered with the mutations of its source, which wait for it. So it pins the files of a tree before it transfers them,
// and lets those mutations go on meanwhile.

import (
	"cmp"
	"context"
	"io/fs"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxCapturedEntries bounds the pins of one COPY. Those before the last so many are copied while mutations wait.
	maxCapturedEntries = 8192
	captureConcurrency = 64
)

// copiedEntry is a file, directory or symbolic link of the source.
type copiedEntry struct {
	// parent is the directory in the source, and root is the source. Both are zero for the root.
	parent, root format.FileID
	info         namespace.Info
	destination  string
	// captureEntry sets the remaining fields. isMissing is set if another client has removed the file since its listing.
	isMissing  bool
	attributes map[string][]byte
	snapshot   *vfs.Snapshot
}

// copyTree copies e.copySource, which had the attributes source, with its dead properties.
func (e *exchange) copyTree(source fs.FileInfo, isRecursive, mayOverwrite bool) (err error) {
	if !source.IsDir() { // The request may have waited since, while the file was replaced.
		if source, err = e.volume.Stat(e.ctx, e.copySource); err != nil {
			return err
		} else if source.IsDir() {
			return newStatusError(http.StatusServiceUnavailable, "a directory has replaced the file %q; repeat the request", e.path)
		}
	}
	volume, _ := e.volume.routePath(e.copySource)
	inodes, root := volume.Inodes(), &copiedEntry{destination: e.destination}
	if root.info, err = inodes.Stat(e.ctx, getAttributes(source).ID); err != nil {
		return err
	}
	entries := []*copiedEntry{root}
	if isRecursive && source.IsDir() {
		if entries, err = listTree(e.ctx, inodes, root); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(entries[:max(0, len(entries)-maxCapturedEntries)], captureConcurrency) {
		if err := e.copyEntries(inodes, batch, mayOverwrite, false); err != nil {
			return err
		}
	}
	return e.copyEntries(inodes, entries[max(0, len(entries)-maxCapturedEntries):], mayOverwrite, len(entries) > 1)
}

// copyEntries captures entries concurrently, and creates them in order. With releasesSource, mutations of the source can follow the capture.
func (e *exchange) copyEntries(inodes *vfs.Inodes, entries []*copiedEntry, mayOverwrite, releasesSource bool) error {
	defer func() {
		_ = visitConcurrently(context.WithoutCancel(e.ctx), entries, func(entry *copiedEntry) error {
			if entry.snapshot != nil {
				_ = entry.snapshot.Close() // A pin that is not released ends with the session.
			}
			return nil
		})
	}()
	// A snapshot keeps the context of its capture, so that must be the request's.
	err := visitConcurrently(e.ctx, entries, func(entry *copiedEntry) error { return e.captureEntry(inodes, entry) })
	if err == nil && releasesSource && e.volume.root == "" {
		err = e.shareScopes(scope{e.path, true}, scope{e.copySource, true})
	}
	for index := 0; err == nil && index < len(entries); index++ {
		if !entries[index].isMissing {
			err = e.createCopy(entries[index], mayOverwrite)
		}
	}
	return err
}

// visitConcurrently calls visit for each of items, until one call fails or ctx ends.
func visitConcurrently[Item any](ctx context.Context, items []Item, visit func(Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(captureConcurrency)
	for index := 0; index < len(items) && groupContext.Err() == nil; index++ {
		group.Go(func() error { return visit(items[index]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// isRemoved reports whether err, from a read of inodes, means that a client has removed that inode. A snapshot never changes,
// so there it means that the whole snapshot is deleted.
func isRemoved(inodes *vfs.Inodes, err error) bool {
	return isMissing(err) && inodes.GetSnapshotID() == 0
}

// captureEntry reads or pins all that createCopy needs from the source. If a file has been unlinked for longer than
// the grace period, it takes the one that has its name now.
func (e *exchange) captureEntry(inodes *vfs.Inodes, entry *copiedEntry) error {
	for range maxConditionalAttempts {
		err := e.captureInode(inodes, entry)
		switch {
		case !isRemoved(inodes, err), entry.parent == format.FileID{}:
			return err
		case entry.info.Mode.IsDir():
			return nil // Its entries may have been moved, and are still copied.
		}
		entry.info, err = e.findSuccessor(inodes, entry)
		if err != nil && !isMissing(err) {
			return err
		}
		if entry.isMissing = err != nil || entry.info.Mode.Type()&^fs.ModeSymlink != 0; entry.isMissing {
			return nil
		}
	}
	return errFileKeepsChanging
}

// findSuccessor returns the inode that has the name of entry in its listed directory. An error for which isMissing holds lets the
// copy omit entry. A file at its path in another directory is not copied, because that directory can have a narrower mode.
func (e *exchange) findSuccessor(inodes *vfs.Inodes, entry *copiedEntry) (namespace.Info, error) {
	info, err := inodes.Lookup(e.ctx, entry.parent, path.Base(entry.destination))
	if !isMissing(err) {
		return info, err
	}
	if root, err := e.volume.Stat(e.ctx, e.path); err != nil && !isMissing(err) {
		return info, err
	} else if err != nil || getAttributes(root).ID != entry.root {
		return info, newStatusError(http.StatusNotFound, "the source %q was moved or removed during the copy", e.path)
	}
	name := path.Join(e.path, strings.TrimPrefix(entry.destination, e.destination))
	if directory, statErr := e.volume.Stat(e.ctx, path.Dir(name)); statErr != nil {
		return info, statErr
	} else if getAttributes(directory).ID == entry.parent {
		return info, err
	}
	if _, err = e.volume.Lstat(e.ctx, name); err == nil {
		err = newStatusError(http.StatusServiceUnavailable, "the directory of %q was replaced during the copy; repeat the request", name)
	}
	return info, err
}

func (e *exchange) captureInode(inodes *vfs.Inodes, entry *copiedEntry) error {
	if entry.info.Mode.Type() == fs.ModeSymlink {
		return nil
	}
	attributes, err := inodes.GetExtendedAttributes(e.ctx, entry.info.ID)
	if entry.attributes = selectUserAttributes(attributes); err != nil || entry.info.Mode.IsDir() {
		return err
	}
	file, err := inodes.OpenInode(e.ctx, entry.info, e.path+strings.TrimPrefix(entry.destination, e.destination), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	entry.snapshot, err = file.Pin()
	return err
}

func (e *exchange) createCopy(entry *copiedEntry, mayOverwrite bool) error {
	switch {
	case entry.info.Mode.Type() == fs.ModeSymlink:
		return e.volume.Symlink(e.ctx, entry.info.Target, entry.destination)
	case !entry.info.Mode.IsDir():
		options := vfs.PutOptions{Mode: entry.info.Mode.Perm(), ExtendedAttributes: entry.attributes, NoReplace: !mayOverwrite}
		err := e.putFile(entry.destination, vfs.NewSparseReader(entry.snapshot, &download{snapshot: entry.snapshot}), options)
		if err == nil && options.Mode == 0 { // Put takes this mode as unset.
			err = e.volume.Chmod(e.ctx, entry.destination, 0)
		}
		return err
	}
	if err := e.volume.Mkdir(e.ctx, entry.destination, entry.info.Mode.Perm()); err != nil {
		return err
	}
	for name, value := range entry.attributes {
		if err := e.volume.SetExtendedAttribute(e.ctx, entry.destination, name, value); err != nil {
			return err
		}
	}
	return nil
}
