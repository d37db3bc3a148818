package namespace

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Ancestry is the entries through which a recursive operation has reached an inode, outermost first. A walk
// descends by ID, so without them it would also change a directory that has been moved out of its tree.
type Ancestry []EntryCondition

// AppendEntry returns a copy of a that ends in an entry of parent. It keeps the innermost wire.MaxEntryConditions.
func (a Ancestry) AppendEntry(parent format.FileID, name string, id format.FileID) Ancestry {
	kept := a[max(0, len(a)+1-wire.MaxEntryConditions):]
	return append(slices.Clip(kept), EntryCondition{Parent: parent, Name: name, Expected: &Info{ID: id}})
}

// ChangeWithin is ChangeIf for entries alone, so it freezes no file.
func (t *Tree) ChangeWithin(ctx context.Context, ancestry Ancestry, change func(context.Context) error) error {
	if len(ancestry) == 0 {
		return change(ctx)
	}
	if isSupported, err := t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel1); err != nil {
		return err
	} else if isSupported {
		return change(context.WithValue(ctx, conditionKey{}, conditionSet{conditions: ancestry}))
	}
	// A server of the first release would ignore the conditions.
	for _, entry := range ancestry {
		info, err := t.Lookup(ctx, entry.Parent, entry.Name)
		if errors.Is(err, errcode.NotFound) || err == nil && info.ID != entry.Expected.ID {
			return errcode.New(errcode.Conflict, "%q was moved or removed", entry.Name)
		} else if err != nil {
			return err
		}
	}
	return change(ctx)
}
