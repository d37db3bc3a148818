package namespace

// A change of names can depend on the contents of files, which other shards hold. The client freezes
// those files, compares their generations, and sends the change with conditions on their entries. A freeze
// is part of a lock record, so it lasts until the change can no longer apply, even if the client crashes.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// EntryCondition holds while an entry has the inode of Expected and, for a regular file, its contents.
type EntryCondition struct {
	Parent format.FileID
	Name   string
	// Expected is nil if the entry must not exist.
	Expected *Info
	// ChangeIndex, if not 0, is the one that the inode must have.
	ChangeIndex uint64
	// attributeVersion, if not 0, is the one that the inode must have.
	attributeVersion uint64
	// descendant, if set, is a directory that must lie below the inode.
	descendant []byte
}

// conditionSet is what the namespace mutations of a handle require. Its files were frozen by sessionID, which is 0 if it froze none.
type conditionSet struct {
	conditions []EntryCondition
	sessionID  uint64
	// ancestors are from RequireAncestry.
	ancestors []EntryCondition
	// isAncestry is set by ChangeWithin, whose conditions checkAncestry can evaluate.
	isAncestry bool
}

func (t *Tree) replaceConditions(set conditionSet) *Tree {
	derived := *t
	derived.conditions = set
	return &derived
}

// ChangeIf calls change with a handle whose namespace mutations apply only while all conditions hold,
// and otherwise fail with Conflict. Writes to the files of the conditions wait until it returns.
func (t *Tree) ChangeIf(ctx context.Context, conditions []EntryCondition, change func(conditional *Tree) error) error {
	if len(conditions) == 0 {
		return change(t)
	}
	sessionID, err := t.volume.Client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	files := listExpectedFiles(conditions)
	var ids []format.FileID
	for _, expected := range files {
		ids = append(ids, expected.ID)
	}
	call := t.locks.StartFreezeCall(ctx, ids...)
	for index, expected := range files {
		if index == 0 || expected.ID != files[index-1].ID {
			unfreeze, err := call.Freeze(ctx, expected.ID)
			defer unfreeze()
			if err != nil {
				return err
			}
		}
		if err := t.checkPlaintextUnchanged(ctx, expected); err != nil {
			return err
		}
	}
	return change(t.replaceConditions(conditionSet{conditions: conditions, sessionID: sessionID}))
}

// listExpectedFiles returns the regular files of conditions by ascending ID. A freeze can wait for others to end, so
// calls with different orders would wait for each other.
func listExpectedFiles(conditions []EntryCondition) (files []*Info) {
	for _, condition := range conditions {
		if expected := condition.Expected; expected != nil && expected.Mode.IsRegular() {
			files = append(files, expected)
		}
	}
	slices.SortFunc(files, func(a, b *Info) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return files
}

func (t *Tree) checkPlaintextUnchanged(ctx context.Context, expected *Info) error {
	actual, err := t.Stat(ctx, expected.ID)
	if errors.Is(err, errcode.FileDeleted) || err == nil && actual.PlaintextGeneration != expected.PlaintextGeneration {
		return errcode.New(errcode.Conflict, "file %v no longer has plaintext generation %d", expected.ID, expected.PlaintextGeneration)
	}
	return err
}

// checkConditionCount fails unless one request can have all of set.
func (t *Tree) checkConditionCount(ctx context.Context, set conditionSet) error {
	switch totalCount := len(set.conditions) + len(set.ancestors); {
	case len(set.conditions) > wire.MaxEntryConditions:
		return errcode.New(errcode.InvalidArgument, "change has %d conditions, expected at most %d", len(set.conditions), wire.MaxEntryConditions)
	case totalCount > wire.MaxPathConditions:
		return errcode.New(errcode.InvalidArgument, "the paths of a conditional change have %d distinct entries, expected at most %d", totalCount, wire.MaxPathConditions)
	case totalCount > wire.MaxEntryConditions:
		return t.volume.Client.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, fmt.Sprintf("a conditional change whose paths have over %d distinct entries", wire.MaxEntryConditions))
	}
	return nil
}

// addConditions adds every condition of the handle to request, or fails.
func (t *Tree) addConditions(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
	set := t.conditions
	if set.sessionID != 0 && set.sessionID != request.Operation.Session {
		return errcode.New(errcode.LockLost, "session %d expired after it checked the conditions", set.sessionID)
	}
	if err := t.checkConditionCount(ctx, set); err != nil {
		return err
	}
	for _, condition := range slices.Concat(set.conditions, set.ancestors) {
		key, err := t.buildChangeKey(ctx, keys, entryName{condition.Parent, condition.Name})
		if err != nil {
			return err
		}
		encoded := &wire.EntryCondition{Key: key, ChangeIndex: condition.ChangeIndex, AttributeVersion: condition.attributeVersion, Descendant: condition.descendant}
		if condition.Expected != nil {
			encoded.Child = condition.Expected.ID[:]
		}
		request.Conditions = append(request.Conditions, encoded)
	}
	return nil
}
