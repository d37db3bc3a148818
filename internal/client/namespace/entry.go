package namespace

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// entryName is the plaintext of a wire.EntryKey.
type entryName struct {
	parent format.FileID
	name   string
}

// GetNameFolding returns the rule by which the volume compares names.
func (t *Tree) GetNameFolding() naming.Folding { return t.volume.Keys().NameFolding() }

// foldEntry returns the same value for all spellings of entry.
func (t *Tree) foldEntry(entry entryName) entryName {
	return entryName{entry.parent, t.GetNameFolding().Fold(entry.name)}
}

func validateNames(names ...string) error {
	for _, name := range names {
		if len(name) > seal.MaxNameLength {
			return errcode.New(errcode.NameTooLong, "name has %d bytes, expected at most %d", len(name), seal.MaxNameLength)
		}
		if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
			return errcode.New(errcode.InvalidArgument, "%q is not a valid name for a directory entry", name)
		}
	}
	return nil
}

func (e entryName) buildValue(keys *seal.Keys, child format.FileID) *wire.EntryValue {
	return &wire.EntryValue{Child: child[:], SealedName: keys.File(e.parent).SealName(e.name, child)}
}

// openEntry authenticates that parent has given the returned name to the returned child.
func (t *Tree) openEntry(ctx context.Context, parent format.FileID, view *wire.InodeView) (name string, child format.FileID, err error) {
	if child, err = format.ParseID[format.FileID](view.File); err != nil {
		return "", child, errcode.New(errcode.Corrupt, "entry of directory %s: %v", parent, err)
	}
	err = t.volume.GetFile(parent).UseKeys(ctx, func(keys *seal.FileKeys) (err error) {
		name, err = keys.OpenName(view.SealedName, child)
		return err
	})
	// Another member could seal a name such as "..", which a recursive copy would follow.
	if err == nil && validateNames(name) != nil {
		err = errcode.New(errcode.Corrupt, "directory %s has an entry with the invalid name %q", parent, name)
	}
	return name, child, err
}

// verifyEntry authenticates that view is the entry that was requested, and returns its stored name and its child.
func (t *Tree) verifyEntry(ctx context.Context, requested entryName, view *wire.InodeView) (name string, child format.FileID, err error) {
	name, child, err = t.openEntry(ctx, requested.parent, view)
	if err == nil && !t.GetNameFolding().AreEqual(name, requested.name) {
		err = errcode.New(errcode.Corrupt, "lookup of %q in directory %s returned the entry %q", requested.name, requested.parent, name)
	}
	return name, child, err
}

// changeNamespace applies a mutation at most once. build sets the request's change, and is called
// again if the keys turn out to be retired. entries are as in callChange.
func (t *Tree) changeNamespace(ctx context.Context, build func(context.Context, *seal.Keys, *wire.ChangeNamespaceRequest) error, entries ...entryName) (reply *wire.InodeView, err error) {
	if err := t.volume.CheckLive(); err != nil {
		return nil, err
	}
	recorded, err := t.volume.RunOperation(ctx, t.guard, func(ctx context.Context, operation *wire.OperationID) error {
		var refusal error
		err := t.volume.Retry(ctx, func() error {
			keys := t.volume.Keys()
			request := &wire.ChangeNamespaceRequest{Volume: uint64(t.volume.ID), Operation: operation, KeyEpoch: keys.Epoch()}
			if err := t.addConditions(ctx, keys, request); err != nil {
				return err
			}
			if err := build(ctx, keys, request); err != nil {
				return err
			}
			reply, refusal = t.callChange(ctx, request, entries)
			return refusal
		})
		if errors.Is(refusal, errcode.StaleKeyEpoch) {
			// No request followed the refusal, and RunOperation must know that it may be of a second copy.
			return fmt.Errorf("%w, after %w", err, refusal)
		}
		return err
	})
	if len(recorded) > 0 {
		return decodeOutcome(recorded)
	}
	return reply, err
}

// decodeOutcome returns the reply to a change, from what the shard has recorded of it.
func decodeOutcome(recorded []byte) (*wire.InodeView, error) {
	var outcome wire.NamespaceOutcome
	if err := outcome.UnmarshalVTUnsafe(recorded); err != nil {
		return nil, errcode.NewOutcomeUnknown(err)
	}
	if outcome.ErrorCode != 0 {
		return nil, &errcode.Error{Code: errcode.Code(outcome.ErrorCode), Message: outcome.ErrorMessage}
	}
	return outcome.View, nil
}
