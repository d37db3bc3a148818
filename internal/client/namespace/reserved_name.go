package namespace

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// SnapshotsDirectoryName is the name in the root under which front ends show snapshots. Servers cannot read names, so
// a front end must still expect a stored entry of that name.
const SnapshotsDirectoryName = ".snapshots"

// AllowReservedName returns a handle that can store SnapshotsDirectoryName in the root, as the restore of a tree that
// has such an entry must.
func (t *Tree) AllowReservedName() *Tree {
	derived := *t
	derived.allowsReservedName = true
	return &derived
}

// validateNewName is validateNames for an entry that a change would add to parent.
func (t *Tree) validateNewName(parent format.FileID, name string) error {
	if parent == format.RootID && t.GetNameFolding().AreEqual(name, SnapshotsDirectoryName) && !t.allowsReservedName {
		return errcode.New(errcode.InvalidArgument, "the name %q in the root directory is reserved for snapshots", name)
	}
	return validateNames(name)
}
