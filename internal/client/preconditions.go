package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Preconditions are the checks that the mutations through one handle of a volume carry. A handle is immutable, shares
// the caches of its volume, and needs no closing.
type Preconditions struct {
	// History, if set, is that of the descriptor of the one file whose contents the handle changes.
	History *content.WriteHistory
	// ResolveName, if set, resolves the path by which the caller has found that file.
	ResolveName content.NameResolver
	// ModeGuard, if set, is that of the same file.
	ModeGuard content.ModeGuard
	// RangeGuard, if set, is that of one write or append to the same file.
	RangeGuard content.RangeGuard
	// TrashVersion, if set, is from AddTrashVersion, for the one mutation that overwrites the same file.
	TrashVersion *format.FileID
	// LockScope selects the locks whose loss fails a mutation. If it is nil, all of the client's do.
	LockScope lock.Scope
}

// Require returns a handle with the preconditions of v, except those that added sets.
func (v *Volume) Require(added Preconditions) *Volume {
	derived := *v
	if added.LockScope != nil {
		derived.lockScope = added.LockScope
		derived.updateGuard()
	}
	derived.Store = derived.RequireOfContents(added.History, added.ResolveName)
	if added.ModeGuard != nil {
		derived.Store = derived.RequireMode(added.ModeGuard)
	}
	if added.TrashVersion != nil {
		derived.Store = derived.RequireTrashVersion(*added.TrashVersion)
	}
	if added.RangeGuard != nil {
		derived.Store = derived.RequireUnlockedRange(added.RangeGuard)
	}
	return &derived
}

// ForbidRecovery returns a handle through which no mutation begins after the next recovery by force-rejoin. It is for
// a call whose last mutation publishes the earlier ones, which that recovery may lose.
func (v *Volume) ForbidRecovery(ctx context.Context) (_ *Volume, err error) {
	derived := *v
	if derived.firstSessionID, err = v.client.GetSessionID(ctx); err != nil {
		return nil, err
	}
	derived.updateGuard()
	return &derived, nil
}

// updateGuard applies lockScope and firstSessionID to a handle that is not shared yet.
func (v *Volume) updateGuard() {
	guard := v.client.locks.NewGuard(v.lockScope)
	if v.firstSessionID != 0 {
		guard = session.ForbidRecoveryAfter(v.firstSessionID, guard)
	}
	v.Tree, v.Store = v.Tree.ReplaceGuard(guard), v.Store.ReplaceGuard(guard)
}

// ChangeIf is namespace.Tree.ChangeIf.
func (v *Volume) ChangeIf(ctx context.Context, conditions []namespace.EntryCondition, change func(conditional *Volume) error) error {
	return v.Tree.ChangeIf(ctx, conditions, func(tree *namespace.Tree) error { return change(v.replaceTree(tree)) })
}

// ChangeWithin is namespace.Tree.ChangeWithin.
func (v *Volume) ChangeWithin(ctx context.Context, ancestry namespace.Ancestry, change func(conditional *Volume) error) error {
	return v.Tree.ChangeWithin(ctx, ancestry, func(tree *namespace.Tree) error { return change(v.replaceTree(tree)) })
}

// RequireAncestry is namespace.Tree.RequireAncestry.
func (v *Volume) RequireAncestry(ancestry namespace.Ancestry) (*Volume, error) {
	tree, err := v.Tree.RequireAncestry(ancestry)
	if err != nil {
		return nil, err
	}
	return v.replaceTree(tree), nil
}

// AllowReservedName is namespace.Tree.AllowReservedName.
func (v *Volume) AllowReservedName() *Volume { return v.replaceTree(v.Tree.AllowReservedName()) }

func (v *Volume) replaceTree(tree *namespace.Tree) *Volume {
	derived := *v
	derived.Tree = tree
	return &derived
}
