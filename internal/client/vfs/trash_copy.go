package vfs

// A front end that replaces all contents of a file in place keeps its hard links and open descriptors, but leaves nothing in
// the trash. So it adds a copy first. Only a client can make one, because each block is sealed for its file.

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// A copy may take 1/trashCopySpaceRatio of the cluster's available space beyond trashCopyReserveBlocks.
	trashCopySpaceRatio    = 16
	trashCopyReserveBlocks = 16 << 20 / format.BlockSize
	// trashCopyQueryTimeout bounds the delay of a save by servers that it does not otherwise need.
	trashCopyQueryTimeout = 5 * time.Second
)

// CopyToTrash is Inodes.CopyToTrash for the file that Stat returned as expected.
func (v *Volume) CopyToTrash(ctx context.Context, path string, expected fs.FileInfo) (err error) {
	defer wrapPathError(ctx, "copy to the trash", path, &err)
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if err != nil {
		return err
	}
	return v.Inodes().CopyToTrash(ctx, target.parent, target.getStoredName(), expected.(*fileInfo).info)
}

// CopyToTrash adds a copy of a regular file to the trash, as if the file had replaced it. It fails with content.ErrNameChanged
// if the file has left its entry. It adds nothing if the volume accepts no copies or, because an overwrite must remain possible,
// if the file is damaged or hasSpaceForTrashCopy is false. After any error, the caller must not overwrite the file: a copy that
// failed with NoSpace may have used up the space for the new contents.
func (n *Inodes) CopyToTrash(ctx context.Context, parent format.FileID, name string, info namespace.Info) error {
	if !info.Mode.IsRegular() {
		return nil
	}
	if isAccepted, err := n.tree.AcceptsTrashCopies(ctx); !isAccepted {
		return err
	}
	if !n.hasSpaceForTrashCopy(ctx, info.StoredBlockCount) {
		return ctx.Err()
	}
	switch err := n.uploadTrashCopy(ctx, parent, name, info); {
	case errcode.IsDamage(err):
		return nil
	case errors.Is(err, errcode.Conflict), errors.Is(err, errcode.FileDeleted):
		return content.ErrNameChanged
	default:
		return downgradeUnknownOutcome(err)
	}
}

// hasSpaceForTrashCopy reports whether the cluster confirms that the volume has no quota, and that blockCount is a small part of
// the available space. A copy, complete or not, occupies both for the grace period, and the size of the save may be unknown.
func (n *Inodes) hasSpaceForTrashCopy(ctx context.Context, blockCount uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, trashCopyQueryTimeout)
	defer cancel()
	var freeQuotaBlocks uint64
	var quotaQuery errgroup.Group
	quotaQuery.Go(func() (err error) {
		freeQuotaBlocks, err = n.tree.GetFreeQuotaBlocks(ctx)
		return err
	})
	capacity, err := n.tree.GetClusterCapacity(ctx)
	return quotaQuery.Wait() == nil && freeQuotaBlocks == math.MaxUint64 &&
		err == nil && capacity.AvailableBlocks >= trashCopyReserveBlocks+blockCount*trashCopySpaceRatio
}

func (n *Inodes) uploadTrashCopy(ctx context.Context, parent format.FileID, name string, info namespace.Info) error {
	file, err := n.OpenInode(ctx, info, name, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	pinned, err := file.Pin()
	if err != nil {
		return err
	}
	defer pinned.Close()
	attributes, err := n.tree.GetExtendedAttributes(ctx, info.ID)
	if err != nil {
		return err
	}
	inode := namespace.NewInode{Mode: namespace.RemoveSetID(info.Mode), UID: info.UID, GID: info.GID, DOSAttributes: info.DOSAttributes}
	source, err := startUpload(NewSparseReader(pinned, pinned), &inode, PutOptions{ModTime: info.ModifyTime, ExtendedAttributes: attributes})
	if err != nil {
		return err
	}
	_, err = (&Volume{tree: n.tree}).putUnlinked(ctx, inode, source, func(v *Volume, id format.FileID) error {
		return v.tree.AddTrashCopy(ctx, id, parent, name, info)
	})
	return err
}
