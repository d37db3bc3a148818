package dav

// A COPY is ordered with the mutations of its source, which wait for it. So it pins the files of a tree before it transfers them,
// and lets those mutations go on meanwhile.

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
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
	// parent is nil for the root. children has the entries of a directory by name, unless they are missing.
	parent   *copiedEntry
	children map[string]*copiedEntry
	// isMissing is set if another client has moved or removed the entry since the listing of parent.
	isMissing bool
	// captureEntry sets the remaining fields.
	linkTarget string
	attributes map[string][]byte
	snapshot   *vfs.Snapshot
}

// copyTree copies e.copySource, which has the attributes root, with its dead properties.
func (e *exchange) copyTree(root fs.FileInfo, isRecursive, mayOverwrite bool) error {
	entries := []*copiedEntry{{source: e.copySource, destination: e.destination, mode: root.Mode()}}
	if isRecursive {
		descendants, err := e.listNewDescendants(entries)
		if err != nil {
			return err
		}
		entries = append(entries, descendants...)
	}
	for batch := range slices.Chunk(entries[:max(0, len(entries)-maxCapturedEntries)], captureConcurrency) {
		if err := e.copyEntries(batch, mayOverwrite, false); err != nil {
			return err
		}
	}
	return e.copyEntries(entries[max(0, len(entries)-maxCapturedEntries):], mayOverwrite, len(entries) > 1)
}

// listNewDescendants returns the entries below parents that no earlier listing has, each after its directory.
func (e *exchange) listNewDescendants(parents []*copiedEntry) ([]*copiedEntry, error) {
	entries := slices.Clone(parents)
	for index := 0; index < len(entries); index++ {
		parent := entries[index]
		if !parent.mode.IsDir() {
			continue
		}
		children, err := e.readDirectory(parent.source)
		if err := parent.recordMissing(err); err != nil {
			return nil, err
		}
		if parent.children == nil {
			parent.children = map[string]*copiedEntry{}
		}
		for _, child := range children {
			name := child.Name()
			if known := parent.children[name]; (known == nil || known.isMissing) && child.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 {
				parent.children[name] = &copiedEntry{source: path.Join(parent.source, name), destination: path.Join(parent.destination, name), mode: child.Mode(), parent: parent}
				entries = append(entries, parent.children[name])
			}
		}
	}
	return entries[len(parents):], nil
}

// recordMissing returns err, the result of reading c, unless it says that an entry other than the root is missing.
func (c *copiedEntry) recordMissing(err error) error {
	if c.parent == nil || !isMissing(err) {
		return err
	}
	c.isMissing = true
	return nil
}

// isOmitted reports whether c or one of its directories is missing.
func (c *copiedEntry) isOmitted() bool { return c != nil && (c.isMissing || c.parent.isOmitted()) }

func (c *copiedEntry) isMissingDirectory() bool { return c.isMissing && c.mode.IsDir() }

// listDirectories returns c and the directories below it, except missing ones.
func (c *copiedEntry) listDirectories() (directories []*copiedEntry) {
	if c.isMissing || !c.mode.IsDir() {
		return nil
	}
	for _, child := range c.children {
		directories = append(directories, child.listDirectories()...)
	}
	return append(directories, c)
}

// captureEntries returns entries and further ones, also after an error.
func (e *exchange) captureEntries(entries []*copiedEntry) ([]*copiedEntry, error) {
	entries = slices.Clip(entries)
	for added, attemptCount := entries, 0; len(added) > 0; attemptCount++ {
		if attemptCount == maxConditionalAttempts {
			return entries, errFileKeepsChanging
		}
		// A snapshot keeps the context of its capture, so that must be the request's.
		err := visitEntries(e.ctx, slices.DeleteFunc(slices.Clone(added), (*copiedEntry).isOmitted), func(entry *copiedEntry) error {
			return entry.recordMissing(e.captureEntry(entry))
		})
		if err == nil {
			added, err = e.listRenamedEntries(added)
		}
		if err != nil {
			return entries, err
		}
		entries = append(entries, added...)
	}
	return entries, nil
}

// listRenamedEntries returns the new entries that can be the missing ones among captured, as after a save through a temporary
// file. It lists their ancestors again or, once a directory is missing, the whole source. It fails if the root is missing.
func (e *exchange) listRenamedEntries(captured []*copiedEntry) (added []*copiedEntry, err error) {
	ancestors := map[*copiedEntry]bool{}
	var root *copiedEntry
	for _, entry := range captured {
		for ancestor := entry.parent; entry.isMissing && ancestor != nil; ancestor = ancestor.parent {
			if root = ancestor; !ancestor.isOmitted() {
				ancestors[ancestor] = true
			}
		}
	}
	directories := slices.Collect(maps.Keys(ancestors))
	if slices.ContainsFunc(captured, (*copiedEntry).isMissingDirectory) {
		directories = root.listDirectories()
	}
	for range maxConditionalAttempts {
		found, err := e.listNewDescendants(directories)
		if added = append(added, found...); err != nil || !slices.ContainsFunc(directories, (*copiedEntry).isMissingDirectory) {
			return added, err
		}
		directories = root.listDirectories()
	}
	return nil, errFileKeepsChanging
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
	entries, err := e.captureEntries(entries)
	if err == nil && releasesSource && e.volume.root == "" {
		err = e.shareScopes(scope{e.path, true}, scope{e.copySource, true})
	}
	for index := 0; err == nil && index < len(entries); index++ {
		if !entries[index].isOmitted() {
			err = e.createCopy(entries[index], mayOverwrite)
		}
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
		err := e.putFile(entry.destination, vfs.NewSparseReader(entry.snapshot, &download{snapshot: entry.snapshot}), options)
		if err == nil && options.Mode == 0 { // Put takes this mode as unset.
			err = e.volume.Chmod(e.ctx, entry.destination, 0)
		}
		return err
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
