package blindfs

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxInheritanceAttempts is the number of links that may conflict with replacements that leave the inherited
// attributes alone. A distant client would otherwise lose to a near one for as long as that keeps replacing the file.
const maxInheritanceAttempts = 3

// putRequest says where a new file goes.
type putRequest struct {
	PutOptions
	path   string
	policy symlinkPolicy
	// newPermissions apply unless Mode or a replaced file has some.
	newPermissions fs.FileMode
}

// describePut returns the mode and owner of a file that is linked at target.
func (v *Volume) describePut(ctx context.Context, request putRequest, target location) (inode namespace.NewInode, err error) {
	switch existing := target.info; {
	case !target.exists || request.NoReplace:
		inode, err = v.prepareChild(ctx, target, newInode(0, request.newPermissions))
	case request.policy == keepSymlink && !existing.Mode.IsDir() && !existing.Mode.IsRegular():
		inode, err = v.inheritFromParent(ctx, target, newInode(0, request.newPermissions))
	default:
		inode = namespace.NewInode{Mode: existing.Mode &^ (fs.ModeSetuid | fs.ModeSetgid), UID: existing.UID, GID: existing.GID}
		err = checkRegular(inode.Mode)
	}
	if request.Mode != 0 {
		inode.Mode = request.Mode & permissionBits
	}
	return inode, err
}

// inheritFromParent is prepareChild for a target that is replaced.
func (v *Volume) inheritFromParent(ctx context.Context, target location, inode namespace.NewInode) (namespace.NewInode, error) {
	parent, err := v.tree.Stat(ctx, target.parent)
	return inode.InheritFrom(parent.Mode, parent.GID), err
}

// linkUpload names the file id, whose attributes are from describePut. The link is conditional on what the lookup of
// target saw, because an upload can take hours. If that has changed, it resolves the path and the attributes again.
func (v *Volume) linkUpload(ctx context.Context, request putRequest, target location, id format.FileID, inode namespace.NewInode) error {
	for conflictCount := 0; ; conflictCount++ {
		ancestry := target.listAncestors()
		if !request.NoReplace && conflictCount < maxInheritanceAttempts {
			ancestry = slices.Clone(target.entries)
			ancestry[len(ancestry)-1].ChangeIndex = target.info.ChangeIndex
		}
		err := v.tree.ChangeWithin(ctx, ancestry, func(ctx context.Context) error {
			_, err := v.tree.Link(ctx, id, target.parent, target.name, !request.NoReplace)
			return err
		})
		if !errors.Is(err, errcode.Conflict) {
			return err
		}
		previous := inode
		if target, err = v.resolve(ctx, request.path, request.policy); err == nil {
			inode, err = v.describePut(ctx, request, target)
		}
		if err == nil && (inode.Mode != previous.Mode || inode.UID != previous.UID || inode.GID != previous.GID) {
			_, err = v.tree.SetAttributes(ctx, id, namespace.AttributeChange{Mode: &inode.Mode, UID: &inode.UID, GID: &inode.GID})
			conflictCount = 0
		}
		if err != nil {
			return downgradeUnknownOutcome(err)
		}
	}
}
