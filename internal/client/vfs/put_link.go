package vfs

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client"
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
	// replacement is optional.
	replacement *exactReplacement
	// inheritedPrefix, unless empty, selects the replaced file's extended attributes that take the place of ExtendedAttributes.
	inheritedPrefix string
}

// exactReplacement makes a put conditional on the replaced generation, and receives the new one.
type exactReplacement struct {
	// expected is nil together with NoReplace.
	expected *fileInfo
	created  namespace.Info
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

// fetchInheritedAttributes returns the extended attributes that a file inherits if it is linked at target.
func (v *Volume) fetchInheritedAttributes(ctx context.Context, request putRequest, target location) (map[string][]byte, error) {
	if request.inheritedPrefix == "" || !target.exists || request.NoReplace {
		return map[string][]byte{}, nil
	}
	attributes, err := v.tree.GetExtendedAttributes(ctx, target.info.ID)
	maps.DeleteFunc(attributes, func(name string, _ []byte) bool { return !strings.HasPrefix(name, request.inheritedPrefix) })
	return attributes, err
}

// replaceGeneration runs link on condition that target has the generation of expected, and the attributes of its lookup.
func (v *Volume) replaceGeneration(ctx context.Context, target location, expected *fileInfo, link func(conditional *client.Volume) error) error {
	condition := namespace.EntryCondition{Parent: target.parent, Name: target.name, Expected: &expected.info, ChangeIndex: target.info.ChangeIndex}
	return v.tree.ChangeIf(ctx, []namespace.EntryCondition{condition}, func(conditional *client.Volume) error {
		conditional, err := conditional.RequireAncestry(target.listAncestors())
		if err != nil {
			return err
		}
		return link(conditional)
	})
}

// linkUpload names the file id, whose attributes are from describePut. The link is conditional on what the lookup of
// target saw, because an upload can take hours. If that has changed, it resolves the path and the attributes again.
func (v *Volume) linkUpload(ctx context.Context, request putRequest, target location, id format.FileID, inode namespace.NewInode) error {
	var expected *fileInfo
	if replacement := request.replacement; replacement != nil {
		var err error
		if replacement.created, err = v.tree.Stat(ctx, id); err != nil {
			return err
		}
		expected = replacement.expected
	}
	var stored map[string][]byte
	for conflictCount := 0; ; conflictCount++ {
		// This read follows the lookup of target, so a later change or removal makes the link conflict.
		inherited, err := v.fetchInheritedAttributes(ctx, request, target)
		if errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) {
			inherited, err = stored, nil
		}
		if err == nil && !maps.EqualFunc(inherited, stored, bytes.Equal) {
			stored, conflictCount = inherited, 0
			err = v.tree.UpdateExtendedAttributes(ctx, id, func(attributes map[string][]byte) error {
				clear(attributes)
				maps.Copy(attributes, inherited)
				return nil
			})
		}
		if err != nil {
			return downgradeUnknownOutcome(err)
		}
		ancestry := target.listAncestors()
		if !request.NoReplace && conflictCount < maxInheritanceAttempts {
			ancestry = slices.Clone(target.entries)
			ancestry[len(ancestry)-1].ChangeIndex = target.info.ChangeIndex
		}
		link := func(conditional *client.Volume) error {
			_, err := conditional.Link(ctx, id, target.parent, target.name, !request.NoReplace)
			return err
		}
		if expected == nil {
			err = v.tree.ChangeWithin(ctx, ancestry, link)
		} else {
			err = v.replaceGeneration(ctx, target, expected, link)
		}
		if !errors.Is(err, errcode.Conflict) || expected != nil && conflictCount == maxInheritanceAttempts {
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
