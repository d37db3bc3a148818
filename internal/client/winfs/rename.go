package winfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Rename atomically moves the handle's entry to path, which is relative to the share. With mayReplace, it replaces a
// file that no client has open.
func (h *Handle) Rename(ctx context.Context, path string, mayReplace bool) error {
	if h.access&Delete == 0 {
		return ntstatus.AccessDenied
	}
	attemptIndex := 0
	rename := func(n *node, source link, target location, requested link) error {
		if source.isSameEntry(target.link) {
			if target.getName() == requested.getName() {
				return nil
			}
			source, target.exists = target.link, false // Only the spelling changes.
		}
		return h.claimTarget(ctx, target, mayReplace, func(inodes *vfs.Inodes, conditions namespace.Ancestry) error {
			destination, flags := requested, namespace.RenameNoReplace
			if target.exists {
				flags = 0
			}
			if target.exists && !requested.isSameEntry(target.link) { // The volume does not ignore the difference.
				destination = target.link
			}
			conditions = append(conditions, h.newEntryCondition(source, attemptIndex))
			attemptIndex++
			err := n.volume.changeEntries(ctx, source, location{link: destination, exists: target.exists}, func() error {
				return inodes.ChangeWithin(ctx, conditions, func(conditional *vfs.Inodes) error {
					return conditional.Rename(ctx, source.getParent(), source.getName(), destination.getParent(), destination.getName(), flags)
				})
			})
			if err == nil {
				n.volume.recordRename(ctx, n, source, destination, h.isDirectory)
			}
			return err
		})
	}
	return h.changeName(ctx, path, func(n *node, source link, target location, requested link) error {
		switch {
		case !h.isDirectory:
			return rename(n, source, target, requested)
		case slices.Contains(requested.directories, n.id):
			return ntstatus.InvalidParameter
		}
		return n.excludeDescendants(ctx, func() error { return rename(n, source, target, requested) })
	})
}

// Link gives the handle's file the further name path. mayReplace is as for Rename.
func (h *Handle) Link(ctx context.Context, path string, mayReplace bool) error {
	if h.isDirectory {
		return ntstatus.FileIsADirectory
	}
	return h.changeName(ctx, path, func(n *node, _ link, target location, _ link) error {
		return h.claimTarget(ctx, target, mayReplace, func(inodes *vfs.Inodes, conditions namespace.Ancestry) error {
			err := n.volume.changeEntries(ctx, link{}, target, func() error {
				return inodes.ChangeWithin(ctx, conditions, func(conditional *vfs.Inodes) error {
					_, err := conditional.Link(ctx, n.id, target.getParent(), target.getName(), target.exists)
					return err
				})
			})
			if err == nil {
				n.volume.reportChange(target.link, Added, ChangeFileName)
			}
			return err
		})
	})
}

// nameChange is a rename or link. requested differs from target in that it has the caller's spelling.
type nameChange func(n *node, source link, target location, requested link) error

func (h *Handle) changeName(ctx context.Context, path string, change nameChange) error {
	v := h.node.volume
	parsed, err := parsePath(strings.TrimPrefix(path, Separator))
	switch {
	case h.streamName != "" || parsed.streamName != "":
		return ntstatus.NotSupported
	case err != nil:
		return err
	}
	targetVolume, names, release, err := h.share.findVolume(ctx, parsed.names)
	if errors.Is(err, errcode.NotFound) {
		return getMissingVolumeStatus(parsed, OpenRequest{Disposition: Create})
	} else if err != nil {
		return err
	}
	defer release()
	switch {
	case len(names) == 0, h.getLink().isRoot():
		return ntstatus.AccessDenied
	case targetVolume != v:
		return ntstatus.NotSameDevice
	}
	for {
		if err := h.attemptNameChange(ctx, names, change); !errors.Is(err, errNameChanged) {
			return err
		}
	}
}

// attemptNameChange fails with errNameChanged if another call has changed the target since its lookup.
func (h *Handle) attemptNameChange(ctx context.Context, names []string, change nameChange) error {
	v := h.node.volume
	lockCount := v.ancestorLockCount.Load()
	target, err := v.resolve(ctx, names)
	if err != nil {
		return err
	}
	target, ancestors, err := v.lockAncestors(ctx, names, target, lockCount)
	if err != nil {
		return err
	}
	defer func() { _ = v.releaseAncestors(ctx, ancestors) }() // The client completes a release that has timed out.
	requested := target.replaceName(names[len(names)-1])
	// Windows opens the directory of the new name for adding an entry.
	err = v.useDirectoryNode(ctx, target.getParent(), func(parent *node) error {
		if parent.getClaims().conflictsWith(newClaims(WriteData, ShareRead|ShareWrite)) {
			return ntstatus.SharingViolation
		}
		return nil
	})
	if err := cmp.Or(err, v.checkNewEntry(ctx, requested)); err != nil {
		return err
	}
	return h.use(ctx, exclusiveGate, 0, func(n *node) error {
		if n.isDeletePending() {
			return ntstatus.DeletePending
		}
		// A change between two names of the handle's file may send no request that would reveal a stale link.
		if source := h.getLink(); source.isSameEntry(target.link) || target.exists && target.info.ID == n.id {
			if _, err := h.followRename(ctx, n); err != nil && (!isNameLost(err) || source.isSameEntry(target.link)) {
				return err
			}
		}
		err := change(n, h.getLink(), target, requested)
		if errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.Exists) || errors.Is(err, errcode.NotFound) {
			_, err = h.followRename(ctx, n)
			return cmp.Or(err, errNameChanged)
		}
		return err
	})
}

// claimTarget calls change while no client can open the file that target has, if any. change must apply on conditions.
func (h *Handle) claimTarget(ctx context.Context, target location, mayReplace bool, change func(inodes *vfs.Inodes, conditions namespace.Ancestry) error) error {
	switch {
	case !target.exists:
		return change(h.node.inodes, nil)
	case !mayReplace:
		return ntstatus.ObjectNameCollision
	case getAttributes(target.info)&(Directory|ReadOnly) != 0, h.isDirectory:
		return ntstatus.AccessDenied
	}
	replaced := h.node.volume.acquireNode(target.info, "")
	defer replaced.release()
	// Whoever holds that gate has the file open, and may be waiting for this handle's.
	if !replaced.gate.TryAcquire(int64(exclusiveGate)) {
		return ntstatus.AccessDenied
	}
	defer replaced.gate.Release(int64(exclusiveGate))
	if len(replaced.handles) > 0 {
		return ntstatus.AccessDenied
	}
	err := replaced.acquireClaims(ctx, claims{used: ShareDelete, denied: ShareAll | openStreamBit})
	if errors.Is(err, ntstatus.SharingViolation) || errors.Is(err, ntstatus.DeletePending) {
		return ntstatus.AccessDenied
	}
	if err == nil {
		err = change(h.node.volume.requireLocksOf(h.node, replaced), namespace.Ancestry{target.newCondition(replaced.id)})
	}
	_ = replaced.publishClaims(ctx) // The client completes a release that has timed out.
	return err
}

// recordRename moves the handles that were opened through source. The caller has locked the ancestors of destination.
func (v *volume) recordRename(ctx context.Context, n *node, source, destination link, isDirectory bool) {
	var previousAncestors []*ancestor
	v.mutex.Lock()
	for handle := range v.handles {
		if handle.node.id == n.id && handle.link.isSameEntry(source) {
			previousAncestors = append(previousAncestors, handle.ancestors...)
			handle.link, handle.ancestors = destination, v.referenceAncestors(destination)
		}
	}
	v.mutex.Unlock()
	_ = v.releaseAncestors(ctx, previousAncestors) // The client completes a release that has timed out.
	removal, addition := RenamedOldName, RenamedNewName
	if source.getParent() != destination.getParent() {
		removal, addition = Removed, Added
	}
	v.reportChanges(getNameFilter(isDirectory), entryChange{source, removal}, entryChange{destination, addition})
}
