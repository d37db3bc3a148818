package vfs

// A trash record has the ID of its directory. The name of a removed directory is in its own record, and that of any
// other only in the listing of its parent.

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// directoryName is the entry of a directory. The zero value stands for an unknown one.
type directoryName struct {
	parent format.FileID
	name   string
}

// resolveTrashPaths returns TrashEntry.Path for each of records, which must include those of their removed ancestors.
func (v *Volume) resolveTrashPaths(ctx context.Context, records []*namespace.TrashRecord) ([]string, error) {
	names, parents := map[format.FileID]directoryName{}, make([]format.FileID, len(records))
	for index, record := range records {
		if parents[index] = record.Parent; record.Info.Mode.IsDir() {
			names[record.Info.ID] = directoryName{record.Parent, record.Name}
		}
	}
	if err := v.findAncestorNames(ctx, names, parents); err != nil {
		return nil, err
	}
	paths, prefixes := make([]string, len(records)), map[format.FileID]string{format.RootID: "/"}
	for index, record := range records {
		paths[index] = buildPathPrefix(names, prefixes, record.Parent) + record.Name
	}
	return paths, nil
}

// buildPathPrefix returns the path of directory with a final slash, or "" if its name is unknown. prefixes is its cache.
func buildPathPrefix(names map[format.FileID]directoryName, prefixes map[format.FileID]string, directory format.FileID) string {
	if _, isCached := prefixes[directory]; !isCached {
		prefixes[directory] = "" // Names that were read during renames can form a cycle.
		if entry := names[directory]; entry.name != "" {
			prefixes[directory] = buildPathPrefix(names, prefixes, entry.parent) + entry.name + "/"
		}
	}
	return prefixes[directory]
}

// findAncestorNames adds directories and their ancestors to names. It reads each level concurrently.
func (v *Volume) findAncestorNames(ctx context.Context, names map[format.FileID]directoryName, directories []format.FileID) error {
	for isVisited := (map[format.FileID]bool{format.RootID: true, {}: true}); len(directories) > 0; {
		var level, unnamed []format.FileID
		for _, directory := range directories {
			if isVisited[directory] {
				continue
			}
			if isVisited[directory], level = true, append(level, directory); names[directory].name == "" {
				unnamed = append(unnamed, directory)
			}
		}
		if err := v.findDirectoryNames(ctx, names, unnamed); err != nil {
			return err
		}
		for index, directory := range level {
			level[index] = names[directory].parent
		}
		directories = level
	}
	return nil
}

// findDirectoryNames adds those of directories that exist, and their siblings, to names.
func (v *Volume) findDirectoryNames(ctx context.Context, names map[format.FileID]directoryName, directories []format.FileID) error {
	var mutex sync.Mutex
	var listedParents sync.Map
	return session.RunWithConcurrency(ctx, trashConcurrency, directories, func(ctx context.Context, directory format.FileID) error {
		info, err := v.tree.Stat(ctx, directory)
		if _, isListed := listedParents.LoadOrStore(info.Parent, true); err != nil || isListed {
			return ignoreMissing(err)
		}
		return v.visitExistingEntries(ctx, info.Parent, &mutex, func(entry namespace.Entry) {
			if entry.Info.Mode.IsDir() {
				names[entry.Info.ID] = directoryName{info.Parent, entry.Name}
			}
		})
	})
}

// visitExistingEntries calls visit, with mutex held, for each entry of directory. A removed directory has none.
func (v *Volume) visitExistingEntries(ctx context.Context, directory format.FileID, mutex *sync.Mutex, visit func(namespace.Entry)) (err error) {
	for cursor, more := []byte(nil), true; more && err == nil; more = cursor != nil {
		var entries []namespace.Entry
		entries, cursor, err = v.tree.ReadDirectory(ctx, directory, cursor)
		mutex.Lock()
		for _, entry := range entries {
			visit(entry)
		}
		mutex.Unlock()
	}
	return ignoreMissing(err)
}
