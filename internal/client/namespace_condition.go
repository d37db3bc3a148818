package client

// A change of names can depend on the contents of files, which other shards hold. The client freezes
// those files, compares their generations, and sends the change with conditions on their entries. A freeze
// is part of a lock record, so it lasts until the change can no longer apply, even if the client crashes.

import (
	"context"
	"errors"
	"math/rand/v2"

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
}

// conditionSet is the context value under conditionKey. Its files were frozen by session.
type conditionSet struct {
	conditions []EntryCondition
	session    uint64
}

type conditionKey struct{}

// ChangeIf calls change with a context whose namespace mutations apply only while all conditions hold,
// and otherwise fail with Conflict. Writes to the files of the conditions wait until it returns.
func (v *Volume) ChangeIf(ctx context.Context, conditions []EntryCondition, change func(context.Context) error) error {
	if len(conditions) == 0 {
		return change(ctx)
	}
	// A server of the first release would ignore the conditions.
	if isSupported, err := v.client.hasMetaFeatureLevel(ctx, format.FeatureLevel1); err != nil {
		return err
	} else if !isSupported {
		return errcode.New(errcode.UnsupportedVersion, "a conditional change needs feature level %d; upgrade every metadata server", format.FeatureLevel1)
	}
	session, err := v.client.sessions.getID(ctx)
	if err != nil {
		return err
	}
	for _, condition := range conditions {
		if expected := condition.Expected; expected != nil && expected.Mode.IsRegular() {
			unfreeze, err := v.freezeFile(ctx, expected.ID)
			defer unfreeze()
			if err == nil {
				err = v.checkGeneration(ctx, expected)
			}
			if err != nil {
				return err
			}
		}
	}
	return change(context.WithValue(ctx, conditionKey{}, conditionSet{conditions, session}))
}

// hasMetaFeatureLevel reports whether every metadata server supports level. It can turn true late.
func (c *Client) hasMetaFeatureLevel(ctx context.Context, level uint32) (bool, error) { //nolint:unparam // Each caller names the level that introduced its request.
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	cluster, err := c.meta.GetCluster(ctx)
	return cluster.GetPlacement().GetMetaFeatureLevel() >= level, err
}

// freezeFile makes commits to a file wait until unfreeze is called, which a failure needs too.
func (v *Volume) freezeFile(ctx context.Context, id format.FileID) (unfreeze func(), err error) {
	owner := rand.Uint64()
	conflict, err := v.SetLock(ctx, id, Lock{Mode: SharedLock, Owner: owner, isFreeze: true})
	if conflict != nil { // Only a lost lock conflicts with a freeze.
		err = errcode.New(errcode.LockLost, "locks on file %v ended with an earlier session", id)
	}
	// A release that times out continues in the background.
	return func() { _, _ = v.SetLock(context.WithoutCancel(ctx), id, Lock{Owner: owner}) }, err
}

func (v *Volume) checkGeneration(ctx context.Context, expected *Info) error {
	actual, err := v.Stat(ctx, expected.ID)
	if errors.Is(err, errcode.FileDeleted) || err == nil && actual.PlaintextGeneration != expected.PlaintextGeneration {
		return errcode.New(errcode.Conflict, "file %v no longer has generation %d", expected.ID, expected.PlaintextGeneration)
	}
	return err
}

// addConditions adds the conditions of an enclosing ChangeIf to request.
func (v *Volume) addConditions(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
	set, isConditional := ctx.Value(conditionKey{}).(conditionSet)
	if isConditional && set.session != request.Operation.Session {
		return errcode.New(errcode.LockLost, "session %d expired after it checked the conditions", set.session)
	}
	for _, condition := range set.conditions {
		key, err := v.buildChangeKey(ctx, keys, entryName{condition.Parent, condition.Name})
		if err != nil {
			return err
		}
		encoded := &wire.EntryCondition{Key: key}
		if condition.Expected != nil {
			encoded.Child = condition.Expected.ID[:]
		}
		request.Conditions = append(request.Conditions, encoded)
	}
	return nil
}
