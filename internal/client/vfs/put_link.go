package vfs

import (
	"bytes"
	"cmp"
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

// putRequest says where a new file goes.
type putRequest struct {
	PutOptions
	path   string
	policy symlinkPolicy
	// newPermissions apply unless Mode or a replaced file has some.
	newPermissions fs.FileMode
	// upload is nil, or has the data of the reader.
	upload *namespace.Upload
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

// replaceGeneration runs link on condition that target has the generation of expected, and changeIndex.
func (v *Volume) replaceGeneration(ctx context.Context, target location, expected *namespace.Info, changeIndex uint64, link func(conditional *client.Volume) error) error {
	condition := namespace.EntryCondition{Parent: target.parent, Name: target.name, Expected: expected, ChangeIndex: changeIndex}
	return v.tree.ChangeIf(ctx, []namespace.EntryCondition{condition}, func(conditional *client.Volume) error {
		conditional, err := conditional.RequireAncestry(target.listAncestors())
		if err != nil {
			return err
		}
		return link(conditional)
	})
}

// uploadLink is an uploaded file that has yet to get its name.
type uploadLink struct {
	*Volume
	request putRequest
	target  location
	id      format.FileID
	// inode and attributes are what the file has inherited so far.
	inode      namespace.NewInode
	attributes map[string][]byte
	// expected is that of the request's replacement, or nil.
	expected *fileInfo
}

// linkUpload names the file id, whose attributes are from describePut. The link is conditional on what the lookup of
// target saw, because an upload can take hours. If that has changed, it resolves the path and the attributes again.
func (v *Volume) linkUpload(ctx context.Context, request putRequest, target location, id format.FileID, inode namespace.NewInode) (err error) {
	l := &uploadLink{Volume: v, request: request, target: target, id: id, inode: inode}
	if replacement := request.replacement; replacement != nil {
		if replacement.created, err = v.tree.Stat(ctx, id); err != nil {
			return err
		}
		l.expected = replacement.expected
	}
	if err := l.tryLink(ctx); !errors.Is(err, errcode.Conflict) {
		return err
	}
	var preconditionErr error
	err = v.tree.RetryReplacement(ctx, func() namespace.EntryCondition { return l.target.entries[len(l.target.entries)-1] }, func() error {
		if err := l.refreshTarget(ctx); err != nil {
			return downgradeUnknownOutcome(err)
		}
		if actual := l.target.info; l.expected != nil && (actual.ID != l.expected.info.ID || actual.PlaintextGeneration != l.expected.info.PlaintextGeneration) {
			preconditionErr = errcode.New(errcode.Conflict, "%q was changed, replaced or removed", request.path)
			return nil
		}
		return l.tryLink(ctx)
	})
	return cmp.Or(err, preconditionErr)
}

func (l *uploadLink) refreshTarget(ctx context.Context) (err error) {
	target, err := l.resolve(ctx, l.request.path, l.request.policy)
	if err != nil {
		return err
	}
	inode, err := l.describePut(ctx, l.request, target)
	if err == nil && (inode.Mode != l.inode.Mode || inode.UID != l.inode.UID || inode.GID != l.inode.GID) {
		_, err = l.tree.SetAttributes(ctx, l.id, namespace.AttributeChange{Mode: &inode.Mode, UID: &inode.UID, GID: &inode.GID})
	}
	if err == nil {
		l.target, l.inode = target, inode
	}
	return err
}

// inheritAttributes follows the lookup of the target, so a later change or removal makes the link conflict.
func (l *uploadLink) inheritAttributes(ctx context.Context) error {
	inherited, err := l.fetchInheritedAttributes(ctx, l.request, l.target)
	if err != nil || maps.EqualFunc(inherited, l.attributes, bytes.Equal) {
		return ignoreMissing(err)
	}
	l.attributes = inherited
	return l.tree.UpdateExtendedAttributes(ctx, l.id, func(attributes map[string][]byte) error {
		clear(attributes)
		maps.Copy(attributes, inherited)
		return nil
	})
}

// tryLink fails with Conflict if the path or the inode of the target has changed since its lookup.
func (l *uploadLink) tryLink(ctx context.Context) error {
	if err := l.inheritAttributes(ctx); err != nil {
		return downgradeUnknownOutcome(err)
	}
	target := l.target
	link := func(conditional *client.Volume) error {
		_, err := conditional.Link(ctx, l.id, target.parent, target.getStoredName(), !l.request.NoReplace)
		return err
	}
	if l.expected != nil {
		return l.replaceGeneration(ctx, target, &l.expected.info, target.info.ChangeIndex, link)
	}
	ancestry := target.listAncestors()
	if !l.request.NoReplace {
		ancestry = slices.Clone(target.entries)
		ancestry[len(ancestry)-1].ChangeIndex = target.info.ChangeIndex
	}
	return l.tree.ChangeWithin(ctx, ancestry, link)
}
