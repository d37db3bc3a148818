package namespace

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxAncestryAttempts bounds the repeats of a change that conflicts although its Ancestry holds.
const maxAncestryAttempts = 16

// Ancestry is the entries through which a path or a walk has reached an inode, outermost first. A change names
// directories by ID, so without them it would follow one that has been moved away. A request has room for the
// innermost wire.MaxEntryConditions.
type Ancestry []EntryCondition

// NewEntryCondition returns the condition that an entry of parent has the inode id, whatever its contents.
func NewEntryCondition(parent format.FileID, name string, id format.FileID) EntryCondition {
	return EntryCondition{Parent: parent, Name: name, Expected: &Info{ID: id, Mode: fs.ModeIrregular}}
}

// AppendEntry returns a copy of a that ends in NewEntryCondition. If a is full, the second entry is replaced by the
// condition that the remaining ones lie below the first.
func (a Ancestry) AppendEntry(parent format.FileID, name string, id format.FileID) Ancestry {
	if a = append(slices.Clip(a), NewEntryCondition(parent, name, id)); len(a) > wire.MaxEntryConditions {
		a = slices.Delete(a, 1, 2)
		a[0].descendant = slices.Clone(a[1].Parent[:])
	}
	return a
}

func (a Ancestry) selectInnermost() Ancestry { return a[max(0, len(a)-wire.MaxEntryConditions):] }

// ChangeWithin is ChangeIf for entries alone, so it freezes no file. It repeats change after a conflict of another kind.
func (t *Tree) ChangeWithin(ctx context.Context, ancestry Ancestry, change func(conditional *Tree) error) error {
	if ancestry = ancestry.selectInnermost(); len(ancestry) == 0 {
		return change(t)
	}
	for attemptCount := 1; ; attemptCount++ {
		err := change(t.replaceConditions(conditionSet{conditions: ancestry, isAncestry: true}))
		if !errors.Is(err, errcode.Conflict) || attemptCount == maxAncestryAttempts {
			return err
		}
		if err := t.checkAncestry(ctx, ancestry); err != nil {
			return err
		}
	}
}

// checkAncestry looks the entries up concurrently, so that its duration does not grow with their number.
func (t *Tree) checkAncestry(ctx context.Context, ancestry Ancestry) error {
	var checks errgroup.Group
	for _, entry := range ancestry {
		checks.Go(func() error { return t.checkAncestryEntry(ctx, entry) })
	}
	return checks.Wait()
}

func (t *Tree) checkAncestryEntry(ctx context.Context, entry EntryCondition) error {
	info, err := t.Lookup(ctx, entry.Parent, entry.Name)
	if err != nil && !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.FileDeleted) {
		return err
	}
	if (err == nil) != (entry.Expected != nil) || err == nil && (info.ID != entry.Expected.ID || entry.ChangeIndex != 0 && info.ChangeIndex != entry.ChangeIndex) {
		return newChangedEntryError(entry)
	}
	if entry.attributeVersion != 0 && info.AttributeVersion != entry.attributeVersion {
		return newChangedEntryError(entry)
	}
	if entry.descendant != nil {
		return t.checkDescendant(ctx, entry)
	}
	return nil
}

func (t *Tree) checkDescendant(ctx context.Context, entry EntryCondition) error {
	for current := format.FileID(entry.descendant); current != entry.Expected.ID; {
		info, err := t.Stat(ctx, current)
		if current == format.RootID || errors.Is(err, errcode.FileDeleted) {
			return errcode.New(errcode.Conflict, "a directory was moved out of %q", entry.Name)
		} else if err != nil {
			return err
		}
		current = info.Parent
	}
	return nil
}

func newChangedEntryError(entry EntryCondition) error {
	return errcode.New(errcode.Conflict, "%q was moved, removed or changed", entry.Name)
}

// RequireAncestry returns t if that has no conditions, and otherwise a handle that adds ancestry to them. It fails with
// Conflict if ancestry contradicts them, so a path that is resolved again leads to the same entry.
func (t *Tree) RequireAncestry(ancestry Ancestry) (*Tree, error) {
	set := t.conditions
	if len(set.conditions) == 0 {
		return t, nil
	}
	set.ancestors = slices.Clip(set.ancestors)
	children := map[entryName]*Info{}
	for _, entry := range slices.Concat(set.conditions, set.ancestors) {
		children[t.foldEntry(entryName{entry.Parent, entry.Name})] = entry.Expected
	}
	for _, entry := range slices.Backward(ancestry) {
		name := t.foldEntry(entryName{entry.Parent, entry.Name})
		if child, isKnown := children[name]; !isKnown {
			children[name], set.ancestors = entry.Expected, append(set.ancestors, entry)
		} else if (child == nil) != (entry.Expected == nil) || child != nil && child.ID != entry.Expected.ID {
			return nil, newChangedEntryError(entry)
		}
	}
	return t.replaceConditions(set), nil
}
