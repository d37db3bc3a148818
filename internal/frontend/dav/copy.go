package dav

// A COPY is ordered with the mutations of its source, which wait for it. So it pins the files of a tree before it transfers them,
// and lets those mutations go on meanwhile.

import (
	"cmp"
	"context"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

const (
	// maxCapturedEntries bounds the pins of one COPY. Those before the last so many are copied while mutations wait.
	maxCapturedEntries = 8192
	captureConcurrency = 64
)

// copiedEntry is a file, directory or symbolic link of the source.
type copiedEntry struct {
	source, destination string
	mode                fs.FileMode
	// captureEntry sets the remaining fields.
	linkTarget string
	attributes map[string][]byte
	snapshot   *vfs.Snapshot
}

// copyTree copies e.copySource, which has the attributes root, with its dead properties.
func (e *exchange) copyTree(root fs.FileInfo, isRecursive, mayOverwrite bool) error {
	entries := []*copiedEntry{{source: e.copySource, destination: e.destination, mode: root.Mode()}}
	for index := 0; isRecursive && index < len(entries); index++ {
		children, err := e.listCopiedChildren(entries[index])
		if err != nil {
			return err
		}
		entries = append(entries, children...)
	}
	for batch := range slices.Chunk(entries[:max(0, len(entries)-maxCapturedEntries)], captureConcurrency) {
		if err := e.copyEntries(batch, mayOverwrite, false); err != nil {
			return err
		}
	}
	return e.copyEntries(entries[max(0, len(entries)-maxCapturedEntries):], mayOverwrite, len(entries) > 1)
}

func (e *exchange) listCopiedChildren(parent *copiedEntry) (entries []*copiedEntry, err error) {
	if !parent.mode.IsDir() {
		return nil, nil
	}
	children, err := e.readDirectory(parent.source)
	for _, child := range children {
		if child.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 {
			entries = append(entries, &copiedEntry{source: path.Join(parent.source, child.Name()), destination: path.Join(parent.destination, child.Name()), mode: child.Mode()})
		}
	}
	return entries, err
}

// copyEntries captures entries concurrently, and creates them in order. With releasesSource, mutations of the source can follow the capture.
func (e *exchange) copyEntries(entries []*copiedEntry, mayOverwrite, releasesSource bool) error {
	defer func() {
		_ = visitEntries(context.WithoutCancel(e.ctx), entries, func(entry *copiedEntry) error {
			if entry.snapshot != nil {
				_ = entry.snapshot.Close() // A pin that is not released ends with the session.
			}
			return nil
		})
	}()
	// A snapshot keeps the context of its capture, so that must be the request's.
	err := visitEntries(e.ctx, entries, e.captureEntry)
	if err == nil && releasesSource && e.volume.root == "" {
		err = e.shareScopes(scope{e.path, true}, scope{e.copySource, true})
	}
	for index := 0; err == nil && index < len(entries); index++ {
		err = e.createCopy(entries[index], mayOverwrite)
	}
	return err
}

// visitEntries calls visit concurrently for each of entries, until one call fails or ctx ends.
func visitEntries(ctx context.Context, entries []*copiedEntry, visit func(*copiedEntry) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(captureConcurrency)
	for index := 0; index < len(entries) && groupContext.Err() == nil; index++ {
		group.Go(func() error { return visit(entries[index]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// captureEntry reads or pins all that createCopy needs from the source.
func (e *exchange) captureEntry(entry *copiedEntry) (err error) {
	if entry.mode.Type() == fs.ModeSymlink {
		entry.linkTarget, err = e.volume.Readlink(e.ctx, entry.source)
		return err
	}
	attributes, err := e.volume.ExtendedAttributes(e.ctx, entry.source)
	if entry.attributes = selectUserAttributes(attributes); err != nil || entry.mode.IsDir() {
		return err
	}
	file, err := e.volume.Open(e.ctx, entry.source)
	if err != nil {
		return err
	}
	defer file.Close()
	entry.snapshot, err = file.Pin()
	return err
}

func (e *exchange) createCopy(entry *copiedEntry, mayOverwrite bool) error {
	switch {
	case entry.mode.Type() == fs.ModeSymlink:
		return e.volume.Symlink(e.ctx, entry.linkTarget, entry.destination)
	case !entry.mode.IsDir():
		options := vfs.PutOptions{Mode: entry.mode.Perm(), ExtendedAttributes: entry.attributes, NoReplace: !mayOverwrite}
		return e.putFile(entry.destination, vfs.NewSparseReader(entry.snapshot, &download{snapshot: entry.snapshot}), options)
	}
	if err := e.volume.Mkdir(e.ctx, entry.destination, entry.mode.Perm()); err != nil {
		return err
	}
	for name, value := range entry.attributes {
		if err := e.volume.SetExtendedAttribute(e.ctx, entry.destination, name, value); err != nil {
			return err
		}
	}
	return nil
}
