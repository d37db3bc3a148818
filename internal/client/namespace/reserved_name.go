package namespace

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// SnapshotsDirectoryName is the name in the root under which front ends show snapshots. Servers cannot read names, so
// a front end must still expect a stored entry of that name.
const SnapshotsDirectoryName = ".snapshots"

type reservedNameKey struct{}

// AllowReservedName lets the calls under the returned context store SnapshotsDirectoryName in the root, as the
// restore of a tree that has such an entry must.
func AllowReservedName(ctx context.Context) context.Context {
	return context.WithValue(ctx, reservedNameKey{}, true)
}

// validateNewName is validateNames for an entry that a change would add to parent.
func validateNewName(ctx context.Context, parent format.FileID, name string) error {
	if parent == format.RootID && name == SnapshotsDirectoryName && ctx.Value(reservedNameKey{}) == nil {
		return errcode.New(errcode.InvalidArgument, "the name %q in the root directory is reserved for snapshots", name)
	}
	return validateNames(name)
}
