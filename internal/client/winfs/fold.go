package winfs

// Servers find an entry by the hash of its exact name. So a name that is missing is searched in an index of its
// directory's folded names. The index is valid at one generation of the directory, and follows the client's own changes.
// A volume that ignores case needs it only for names with escaped characters.

import (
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
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// reservedCharacters are the printable characters that a Windows name cannot have.
const reservedCharacters = `"*:<>?\|`

// escapeName returns a stored name as Windows can show it. It maps reserved characters to the private-use code points
// that macOS and Linux clients map back.
func escapeName(name string) string {
	return strings.Map(func(character rune) rune {
		if character < ' ' {
			return 0xF000 + character
		}
		if index := strings.IndexRune(reservedCharacters, character); index >= 0 {
			return 0xF020 + rune(index)
		}
		return character
	}, name)
}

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
	return v.inodes.GetNameFolding() == naming.Exact ||
		strings.ContainsFunc(escapeName(name), func(character rune) bool {
			return character >= 0xF000 && character < 0xF020+rune(len(reservedCharacters))
		})
}

// useNameIndex calls use with exclusive access to the index of directory, or with an empty one if name needs none.
func (v *volume) useNameIndex(ctx context.Context, directory format.FileID, name string, use func(*nameIndex) error) error {
	if !v.needsNameIndex(name) {
		return use(&nameIndex{names: map[string][]string{}})
	}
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
	err = v.useNameIndex(ctx, directory, name, func(index *nameIndex) error {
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

// addEntry calls change, which adds name to directory, unless this client has added another spelling since findStoredName.
func (v *volume) addEntry(ctx context.Context, directory format.FileID, name string, change func() error) error {
	return v.useNameIndex(ctx, directory, name, func(index *nameIndex) error {
		if len(index.names[foldName(name)]) > 0 {
			return ntstatus.ObjectNameCollision
		}
		err := change()
		if err == nil && index.generation != 0 {
			index.generation++
			index.addName(name)
		}
		return err
	})
}

// addRenamedEntry is addEntry for a rename or link, and fails with errNameChanged. It does not advance the index's
// generation, so the next findStoredName lists the directory.
func (v *volume) addRenamedEntry(ctx context.Context, entry link, change func() error) error {
	return v.useNameIndex(ctx, entry.getParent(), entry.getName(), func(index *nameIndex) error {
		if len(index.names[foldName(entry.getName())]) > 0 {
			return errNameChanged
		}
		err := change()
		if err == nil {
			index.addName(entry.getName())
		}
		return err
	})
}

// removeEntry calls change, which removes name from directory.
func (v *volume) removeEntry(ctx context.Context, directory format.FileID, name string, change func() error) error {
	return v.useNameIndex(ctx, directory, name, func(index *nameIndex) error {
		err := change()
		if folded := foldName(name); err == nil && index.generation != 0 {
			index.generation++
			if index.names[folded] = slices.DeleteFunc(index.names[folded], func(stored string) bool { return stored == name }); len(index.names[folded]) == 0 {
				delete(index.names, folded)
			}
		}
		return err
	})
}
