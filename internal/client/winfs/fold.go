package winfs

// Servers find an entry by the hash of its exact name. So a name that is missing is searched in an index of its
// directory's folded names. The index is valid at one generation of the directory, and follows the client's own changes.
// A volume that ignores case needs it only for names with escaped characters.

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sync/semaphore"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// foldText removes the differences of case and Unicode normalization. The result is composed, so that a wildcard for one
// character matches an accented letter.
func foldText(text string) string {
	if text = naming.Unicode15.Fold(text); !norm.NFC.IsNormalString(text) {
		text, _, _ = transform.String(runes.If(runes.In(unicode.Ideographic), nil, norm.NFC), text) // NFC accepts any input.
	}
	return text
}

// foldName returns the same string for all names that Windows takes for one.
func foldName(name string) string { return foldText(escapeName(name)) }

// nameIndex maps the folded names of a directory to the stored ones.
type nameIndex struct {
	// turn guards the fields, and is held during each change of the directory that the index records.
	turn *semaphore.Weighted
	// generation is at most the directory's. If the two are equal, names is current.
	generation uint64
	names      map[string][]string
}

// needsNameIndex reports whether a lookup of name can miss a stored name that folds like it.
func (v *volume) needsNameIndex(name string) bool {
	return v.inodes.GetNameFolding() == naming.Exact || strings.ContainsFunc(escapeName(name), isEscape)
}

// useNameIndex calls use with exclusive access to the index of directory.
func (v *volume) useNameIndex(ctx context.Context, directory format.FileID, use func(*nameIndex) error) error {
	index, ok := v.nameIndexes.Get(directory)
	if !ok {
		index = &nameIndex{turn: semaphore.NewWeighted(1), names: map[string][]string{}}
		if previous, ok, _ := v.nameIndexes.PeekOrAdd(directory, index); ok {
			index = previous
		}
	}
	if err := index.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer index.turn.Release(1)
	return use(index)
}

// findStoredName returns the first stored name of directory that folds like name, or "".
func (v *volume) findStoredName(ctx context.Context, directory format.FileID, name string) (stored string, err error) {
	if !v.needsNameIndex(name) {
		return "", nil
	}
	err = v.useNameIndex(ctx, directory, func(index *nameIndex) error {
		info, err := v.inodes.Stat(ctx, directory)
		if err != nil {
			return err
		}
		if info.Generation != index.generation {
			listed := nameIndex{names: map[string][]string{}}
			if err := v.visitEntries(ctx, directory, func(entry namespace.Entry) { listed.addName(entry.Name) }); err != nil {
				return err
			}
			index.generation, index.names = info.Generation, listed.names
		}
		if candidates := index.names[foldName(name)]; len(candidates) > 0 {
			stored = slices.Min(candidates)
		}
		return nil
	})
	return stored, err
}

func (v *volume) visitEntries(ctx context.Context, directory format.FileID, visit func(namespace.Entry)) error {
	for cursor := []byte(nil); ; {
		entries, next, err := v.inodes.ReadDirectory(ctx, directory, cursor)
		for _, entry := range entries {
			visit(entry)
		}
		if cursor = next; next == nil || err != nil {
			return err
		}
	}
}

func (index *nameIndex) addName(name string) {
	folded := foldName(name)
	index.names[folded] = append(index.names[folded], name)
}

func (index *nameIndex) removeName(name string, folding naming.Folding) {
	folded := foldName(name)
	if index.names[folded] = slices.DeleteFunc(index.names[folded], func(stored string) bool { return folding.AreEqual(stored, name) }); len(index.names[folded]) == 0 {
		delete(index.names, folded)
	}
}

// changeEntries calls change, which removes one entry, sets another, or does both at once. Either can be empty. It fails with
// errNameChanged if target does not exist, and this client has added another spelling of it since findStoredName.
func (v *volume) changeEntries(ctx context.Context, removed link, target location, change func() error) error {
	switch {
	case removed.isRoot():
		return v.changeDirectory(ctx, target.getParent(), "", target.getName(), target.exists, change)
	case target.isRoot():
		return v.changeDirectory(ctx, removed.getParent(), removed.getName(), "", false, change)
	case removed.getParent() == target.getParent():
		return v.changeDirectory(ctx, target.getParent(), removed.getName(), target.getName(), target.exists, change)
	}
	// The indexes are taken in the order of their directories, so that two opposite renames cannot deadlock.
	if first, second := removed.getParent(), target.getParent(); bytes.Compare(first[:], second[:]) < 0 {
		return v.changeEntries(ctx, removed, location{}, func() error { return v.changeEntries(ctx, link{}, target, change) })
	}
	return v.changeEntries(ctx, link{}, target, func() error { return v.changeEntries(ctx, removed, location{}, change) })
}

// changeDirectory is changeEntries within one directory. Either name can be empty.
func (v *volume) changeDirectory(ctx context.Context, directory format.FileID, removedName, targetName string, isReplacement bool, change func() error) error {
	if !v.needsNameIndex(removedName) && !v.needsNameIndex(targetName) {
		return change()
	}
	return v.useNameIndex(ctx, directory, func(index *nameIndex) error {
		if folded := foldName(targetName); !isReplacement && v.needsNameIndex(targetName) && len(index.names[folded]) > 0 && folded != foldName(removedName) {
			return errNameChanged
		}
		if err := change(); err != nil || index.generation == 0 {
			return err
		}
		// The directory's generation advances for each entry that has changed.
		folding := v.inodes.GetNameFolding()
		if index.generation++; removedName != "" && targetName != "" && !folding.AreEqual(removedName, targetName) {
			index.generation++
		}
		if index.removeName(removedName, folding); targetName != "" {
			index.removeName(targetName, folding) // A replacement can change the spelling.
			index.addName(targetName)
		}
		return nil
	})
}
