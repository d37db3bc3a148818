package blindfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Restore copies up to restoreConcurrency files at once that are below smallFileSize, each in one commit.
const (
	restoreConcurrency = 32
	smallFileSize      = 1 << 20
)

// Restore copies the file or tree at sourcePath in snapshot to targetPath in v, with holes, modes, owners, times,
// extended attributes and the hard links within the tree. It creates missing parents with mode 0755.
//
// Like Put, it replaces each file atomically. It removes no other name, and fails where only one side is a
// directory. It skips files with equal contents, so a second call continues an interrupted one.
func (v *Volume) Restore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) error {
	source, target, err := v.prepareRestore(ctx, snapshot, sourcePath, targetPath)
	if err != nil {
		return err
	}
	r := &restorer{tree: v.tree, copies: map[format.FileID]format.FileID{}}
	return r.restoreEntry(ctx, &treeNode{snapshot.tree, source.info}, target, targetPath)
}

func (v *Volume) prepareRestore(ctx context.Context, snapshot *Volume, sourcePath, targetPath string) (source, target location, err error) {
	defer wrapLinkError(ctx, "restore", sourcePath, targetPath, &err)
	if snapshot.tree.GetSnapshotID() == 0 {
		return source, target, errcode.New(errcode.InvalidArgument, "snapshot is not from OpenSnapshot")
	}
	if source, err = snapshot.resolveExisting(ctx, sourcePath, keepSymlink); err != nil {
		return source, target, err
	}
	if names := splitPath(targetPath); len(names) > 1 {
		if err := v.MkdirAll(ctx, "/"+strings.Join(names[:len(names)-1], "/"), 0o755); err != nil {
			return source, target, err
		}
	}
	if target, err = v.resolve(ctx, targetPath, keepSymlink); err == nil && !target.exists {
		err = target.checkVacant(source.info.Mode)
	}
	return source, target, err
}

type restorer struct {
	tree *client.Volume
	// copies has the copy of each inode with several links. Only the caller's goroutine restores those.
	copies map[format.FileID]format.FileID
}

func (r *restorer) restoreEntry(ctx context.Context, source *treeNode, target location, path string) error {
	id, err := r.restoreInode(ctx, source, target)
	if err == nil && source.Mode.IsDir() {
		if err := r.restoreChildren(ctx, source, id, path); err != nil {
			return err
		}
		err = r.restoreAttributes(ctx, source, namespace.Info{ID: id})
	}
	wrapPathError(ctx, "restore", path, &err)
	return err
}

// restoreChildren restores small files in parallel and the rest one by one, which bounds memory.
func (r *restorer) restoreChildren(ctx context.Context, source *treeNode, directory format.FileID, path string) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(restoreConcurrency)
	err := source.visitChildren(ctx, func(name string, child *treeNode) error {
		restoreChild := func() error {
			info, err := r.tree.Lookup(ctx, directory, name)
			if err != nil && !errors.Is(err, errcode.NotFound) {
				return err
			}
			return r.restoreEntry(ctx, child, location{parent: directory, name: name, exists: err == nil, info: info}, joinName(path, name))
		}
		if child.Mode.IsDir() || child.LinkCount > 1 || child.Size >= smallFileSize {
			return restoreChild()
		}
		tasks.Go(restoreChild)
		return ctx.Err()
	})
	return cmp.Or(tasks.Wait(), err)
}

// restoreInode returns the inode that target has afterwards. It leaves a directory's entries and attributes alone.
func (r *restorer) restoreInode(ctx context.Context, source *treeNode, target location) (format.FileID, error) {
	switch {
	case target.exists && source.Mode.IsDir() != target.info.Mode.IsDir():
		return format.FileID{}, errcode.New(errcode.Exists, "mode is %v, but %v in the snapshot; move it away first", target.info.Mode, source.Mode)
	case source.Mode.IsDir() && target.exists:
		return target.info.ID, nil
	case source.Mode.IsDir():
		info, err := r.tree.Create(ctx, target.parent, target.name, source.describeCopy())
		return info.ID, err
	}
	id, isCopied := format.FileID{}, false
	if source.LinkCount > 1 {
		id, isCopied = r.copies[source.ID]
	}
	var err error
	if !isCopied {
		id, err = r.restoreFile(ctx, source, target)
	} else if target.info.ID != id {
		_, err = r.tree.Link(ctx, id, target.parent, target.name, target.exists)
	}
	if source.LinkCount > 1 {
		r.copies[source.ID] = id
	}
	return id, err
}

func (n *treeNode) describeCopy() namespace.NewInode {
	return namespace.NewInode{Mode: n.Mode, UID: n.UID, GID: n.GID, Target: n.Target, Device: n.Device}
}

func (r *restorer) restoreFile(ctx context.Context, source *treeNode, target location) (id format.FileID, err error) {
	if target.exists {
		if isEqual, err := hasEqualContents(ctx, source, &treeNode{r.tree, target.info}); err != nil {
			return id, err
		} else if isEqual {
			return target.info.ID, r.restoreAttributes(ctx, source, target.info)
		}
	}
	description, isSmall := source.describeCopy(), source.Size < smallFileSize
	if source.Mode.IsRegular() && isSmall {
		buffer := make([]byte, getPaddedSize(source.Size))
		if _, err := source.tree.ReadAt(ctx, source.ID, buffer, 0); err != nil {
			return id, err
		}
		description.Data = buffer[:source.Size]
	}
	info, handle, err := r.tree.CreateUnlinked(ctx, description)
	if err != nil {
		return id, err
	}
	defer handle.Close()
	if !isSmall {
		if err := r.copyContents(ctx, source, info.ID); err != nil {
			return id, err
		}
	}
	if err = r.restoreAttributes(ctx, source, info); err == nil {
		_, err = r.tree.Link(ctx, info.ID, target.parent, target.name, target.exists)
	}
	return info.ID, err
}

// copyContents writes whole blocks into a file that is longer than the data, as upload does.
func (r *restorer) copyContents(ctx context.Context, source *treeNode, id format.FileID) error {
	pin, err := source.tree.Pin(ctx, source.ID)
	if err != nil {
		return err
	}
	defer pin.Close()
	end := getPaddedSize(source.Size)
	writers, writersContext := errgroup.WithContext(ctx)
	writers.SetLimit(transferConcurrency)
	err = r.tree.Truncate(ctx, id, end)
	for offset, dataEnd := int64(0), int64(0); offset < end && err == nil && writersContext.Err() == nil; {
		if offset == dataEnd {
			offset, dataEnd, err = findData(ctx, pin, offset, end)
			continue
		}
		start, size := offset, min(dataEnd-offset, chunkSize-offset%chunkSize)
		writers.Go(func() error {
			chunk := make([]byte, size)
			if _, err := pin.ReadAt(writersContext, chunk, start); err != nil {
				return err
			}
			return r.tree.WriteAt(writersContext, id, chunk, start)
		})
		offset += size
	}
	if err := cmp.Or(writers.Wait(), err, ctx.Err()); err != nil {
		return err
	}
	return r.tree.Truncate(ctx, id, source.Size)
}

// findData returns the next run of stored blocks from offset on. The last run ends at paddedSize.
func findData(ctx context.Context, pin *content.Pin, offset, paddedSize int64) (start, end int64, err error) {
	holeSize, err := measureHole(ctx, pin, offset, paddedSize)
	if err != nil {
		return 0, 0, err
	}
	end, err = pin.Seek(ctx, offset+holeSize, content.SeekHole)
	if end == pin.Info().Size || errors.Is(err, errcode.NotFound) {
		end, err = paddedSize, nil
	}
	return offset + holeSize, end, err
}

func (r *restorer) restoreAttributes(ctx context.Context, source *treeNode, target namespace.Info) error {
	if source.ID == target.ID && source.ChangeIndex == target.ChangeIndex && source.ModifyTime.Equal(target.ModifyTime) {
		return nil
	}
	expected, err := source.tree.GetExtendedAttributes(ctx, source.ID)
	if err != nil {
		return err
	}
	actual, err := r.tree.GetExtendedAttributes(ctx, target.ID)
	if err == nil && !maps.EqualFunc(actual, expected, bytes.Equal) {
		err = r.tree.UpdateExtendedAttributes(ctx, target.ID, func(attributes map[string][]byte) error {
			clear(attributes)
			maps.Copy(attributes, expected)
			return nil
		})
	}
	if err != nil {
		return err
	}
	change := newTimeChange(source.AccessTime, source.ModifyTime)
	change.Mode, change.UID, change.GID = &source.Mode, &source.UID, &source.GID
	_, err = r.tree.SetAttributes(ctx, target.ID, change)
	return err
}
