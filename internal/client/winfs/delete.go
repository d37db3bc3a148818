package winfs

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// SetDeletePending makes the last close of this client's handles remove the name, or cancels that. Until then, new
// opens fail with DeletePending, for a file on every client. Other clients' handles stay usable afterwards.
// A cancellation fails with DeletePending if another client's deletion remains.
func (h *Handle) SetDeletePending(ctx context.Context, isPending bool) error {
	return h.use(ctx, exclusiveGate, Delete, func(n *node) error {
		var err error
		if isPending {
			err = h.checkDeletable(ctx, n)
		}
		if err == nil && n.isDeletePending() && h.streamName == "" {
			err = h.followRenamesOfDeletions(ctx, n)
		}
		if err != nil {
			return err
		}
		previous := n.deletions
		n.setDeletion(h, isPending)
		if err = n.publishClaims(ctx); err != nil {
			n.deletions = previous
		} else if !isPending && !n.isDeletePending() {
			err = n.attemptClaims(ctx, claims{})
		}
		n.interruptWatches()
		return err
	})
}

// followRenamesOfDeletions updates the links that setDeletion compares.
func (h *Handle) followRenamesOfDeletions(ctx context.Context, n *node) error {
	for _, handle := range append(slices.Clone(n.deletions), h) {
		if _, err := handle.followRename(ctx, n); err != nil && !isNameLost(err) {
			return err
		}
	}
	return nil
}

func (n *node) isDeletePending() bool { return len(n.deletions) > 0 }

// setDeletion adds or removes the name of handle in a copy of n.deletions.
func (n *node) setDeletion(handle *Handle, isPending bool) {
	n.deletions = slices.DeleteFunc(slices.Clone(n.deletions), func(other *Handle) bool {
		return other == handle || handle.streamName != "" || other.getLink().isSameEntry(handle.getLink())
	})
	if isPending {
		n.deletions = append(n.deletions, handle)
	}
}

// checkDeletable finds what would fail the removal, since clients ignore the status of a close.
func (h *Handle) checkDeletable(ctx context.Context, n *node) error {
	if h.streamName != "" {
		return nil
	} else if h.getLink().isRoot() {
		return ntstatus.CannotDelete
	}
	switch info, err := h.followRename(ctx, n); {
	case err != nil:
		return err
	case getAttributes(info)&ReadOnly != 0:
		return ntstatus.CannotDelete
	case h.isDirectory:
		return n.volume.checkEmpty(ctx, n.id)
	}
	return nil
}

func (v *volume) checkEmpty(ctx context.Context, directory format.FileID) error {
	for cursor := []byte(nil); ; {
		entries, next, err := v.inodes.ReadDirectory(ctx, directory, cursor)
		if len(entries) > 0 {
			return ntstatus.DirectoryNotEmpty
		}
		if cursor = next; next == nil || err != nil {
			return err
		}
	}
}

// removeName removes the stream or entry of h, while the node still has its cluster locks.
func (h *Handle) removeName(ctx context.Context, n *node) error {
	if h.streamName != "" {
		defer h.reportModification(ChangeStreamName)
		return n.inodes.RemoveExtendedAttribute(ctx, n.id, streamPrefix+h.streamName)
	}
	for attemptIndex := 0; ; attemptIndex++ {
		if err := h.removeEntry(ctx, n, attemptIndex); !errors.Is(err, errcode.Conflict) {
			return err
		}
		if _, err := h.followRename(ctx, n); errors.Is(err, ntstatus.FileDeleted) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// removeEntry fails with Conflict unless newEntryCondition holds.
func (h *Handle) removeEntry(ctx context.Context, n *node, attemptIndex int) error {
	entry := h.getLink()
	err := n.volume.changeEntries(ctx, entry, location{}, func() error {
		return n.inodes.ChangeWithin(ctx, namespace.Ancestry{h.newEntryCondition(entry, attemptIndex)}, func(conditional *vfs.Inodes) error {
			if h.isDirectory {
				return conditional.RemoveDirectory(ctx, entry.getParent(), entry.getName())
			}
			return conditional.Unlink(ctx, entry.getParent(), entry.getName())
		})
	})
	if err == nil {
		n.volume.reportChange(entry, Removed, getNameFilter(h.isDirectory))
	}
	return err
}
