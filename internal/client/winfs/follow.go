package winfs

// Nobody tells a handle that another client has renamed its file, so it finds the new entry when it needs one. The inode
// records its last renames and removals, which lead from the entry that the handle last found to the current one.

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxFollowAttempts bounds the searches for an entry that other clients keep renaming.
const maxFollowAttempts = 16

// maxIndexedAttempts bounds the attempts of a rename or removal that any change of the inode fails, such as a chmod.
const maxIndexedAttempts = 3

// isNameLost reports whether err is the result of followRename for an entry that was removed or cannot be found.
func isNameLost(err error) bool {
	return errors.Is(err, ntstatus.FileRenamed) || errors.Is(err, ntstatus.FileDeleted)
}

// UpdatePath makes GetPath reflect other clients' renames of the file and its directories. A lost name keeps its last path.
func (h *Handle) UpdatePath(ctx context.Context) error {
	entry := h.getLink()
	if entry.isRoot() || h.node.volume.isSnapshot() {
		return nil
	}
	target, err := h.node.volume.resolve(ctx, entry.names)
	if err == nil && target.exists && target.info.ID == h.node.id && slices.Equal(target.names, entry.names) {
		return nil
	}
	return h.use(ctx, exclusiveGate, 0, func(n *node) error {
		if _, err := h.replaceLink(ctx, n); !isNameLost(err) {
			return err
		}
		return nil
	})
}

// followRename describes the handle's file, and updates its link unless that still names the file. It fails with FileDeleted
// if the file has no name, and with FileRenamed if none is known to be the handle's. It requires the exclusive gate.
func (h *Handle) followRename(ctx context.Context, n *node) (namespace.Info, error) {
	info, err := h.confirmLink(ctx, n)
	if errors.Is(err, ntstatus.FileRenamed) {
		return h.replaceLink(ctx, n)
	}
	return info, err
}

// confirmLink is lookUpOwnEntry, but also fails for a later entry of the same file at the handle's link. It requires the exclusive gate.
func (h *Handle) confirmLink(ctx context.Context, n *node) (namespace.Info, error) {
	entry := h.getLink()
	info, err := n.lookUpOwnEntry(ctx, entry)
	if err != nil || info.ChangeIndex == h.lookupChangeIndex {
		return info, err
	}
	switch traced, err := h.traceEntry(ctx, n); {
	case err != nil && !isMissing(err):
		return info, err
	case traced.IsUnchanged, traced.HasName != nil && traced.Parent == entry.getParent() && traced.HasName(entry.getName()):
		h.foundLink, h.lookupChangeIndex = entry, traced.ChangeIndex
		return info, nil
	}
	return info, ntstatus.FileRenamed
}

func (h *Handle) traceEntry(ctx context.Context, n *node) (namespace.TracedEntry, error) {
	return n.inodes.TraceEntry(ctx, n.id, h.foundLink.getParent(), h.foundLink.getName(), h.lookupChangeIndex)
}

// newEntryCondition returns the condition that entry is still the handle's own. A conflict calls for followRename. attemptIndex
// counts those. It requires the exclusive gate.
func (h *Handle) newEntryCondition(entry link, attemptIndex int) namespace.EntryCondition {
	condition := entry.newCondition(h.node.id)
	if attemptIndex < maxIndexedAttempts {
		condition.ChangeIndex = h.lookupChangeIndex
	}
	return condition
}

// replaceLink is followRename, but rebuilds the link in any case.
func (h *Handle) replaceLink(ctx context.Context, n *node) (namespace.Info, error) {
	v := n.volume
	for range maxFollowAttempts {
		lockCount := v.ancestorLockCount.Load()
		target, err := h.findEntry(ctx, n)
		var ancestors []*ancestor
		if err == nil && h.endReason == 0 { // A closed handle whose deletion is pending locks no directory.
			target, ancestors, err = v.lockAncestors(ctx, target.names, target, lockCount)
		}
		switch {
		case errors.Is(err, errNameChanged), errors.Is(err, ntstatus.ObjectPathNotFound):
			continue
		case err != nil:
			return namespace.Info{}, err
		}
		isFound := target.exists && target.info.ID == n.id
		if v.mutex.Lock(); isFound {
			h.foundLink, h.lookupChangeIndex = target.link, target.info.ChangeIndex
			if h.link = target.link; h.endReason == 0 {
				h.ancestors, ancestors = ancestors, h.ancestors
			}
		}
		v.mutex.Unlock()
		_ = v.releaseAncestors(ctx, ancestors) // The client completes a release that has timed out.
		if isFound {
			return target.info, nil
		}
	}
	return namespace.Info{}, ntstatus.FileRenamed
}

// findEntry returns the location of the handle's entry. It fails with errNameChanged after a concurrent rename.
func (h *Handle) findEntry(ctx context.Context, n *node) (location, error) {
	entry := h.getLink()
	parent, name := entry.getParent(), entry.getName()
	info, err := h.confirmLink(ctx, n)
	if errors.Is(err, ntstatus.FileRenamed) {
		var traced namespace.TracedEntry
		switch traced, err = h.traceEntry(ctx, n); {
		case isMissing(err), err == nil && traced.LinkCount == 0:
			return location{}, ntstatus.FileDeleted
		case err != nil:
			return location{}, err
		case traced.HasName == nil:
			return location{}, ntstatus.FileRenamed
		}
		parent, info.ChangeIndex = traced.Parent, traced.ChangeIndex
		name, err = n.volume.findChildName(ctx, parent, n.id, traced.HasName)
	}
	if err != nil {
		return location{}, err
	}
	names, err := n.volume.findDirectoryPath(ctx, parent)
	if err != nil {
		return location{}, err
	}
	target, err := n.volume.resolve(ctx, append(names, name))
	if err == nil && (target.info.ChangeIndex != info.ChangeIndex && !target.info.Mode.IsDir() || target.getParent() != parent) {
		err = errNameChanged // The name may be that of a later hard link.
	}
	return target, err
}

// findDirectoryPath returns the names from the root to directory. It fails with errNameChanged after a concurrent rename.
func (v *volume) findDirectoryPath(ctx context.Context, directory format.FileID) (names []string, err error) {
	for isVisited := map[format.FileID]bool{}; directory != format.RootID; {
		info, err := v.inodes.Stat(ctx, directory)
		if isMissing(err) || isVisited[directory] || err == nil && info.LinkCount == 0 {
			return nil, errNameChanged
		} else if err != nil {
			return nil, err
		}
		name, err := v.findChildName(ctx, info.Parent, directory, func(string) bool { return true })
		if err != nil {
			return nil, err
		}
		isVisited[directory] = true
		names, directory = append(names, name), info.Parent
	}
	slices.Reverse(names)
	return names, nil
}

// findChildName lists directory. It fails with errNameChanged if no entry has child and a name that isSelected accepts.
func (v *volume) findChildName(ctx context.Context, directory, child format.FileID, isSelected func(name string) bool) (name string, err error) {
	err = v.visitEntries(ctx, directory, func(entry namespace.Entry) {
		if entry.Info.ID == child && isSelected(entry.Name) {
			name = entry.Name
		}
	})
	if isMissing(err) || err == nil && name == "" {
		err = errNameChanged
	}
	return name, err
}
