package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"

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

// Target is the entry that gets a copy. An existing directory needs no Parent or Name.
type Target struct {
	Parent format.FileID
	Name   string
	Exists bool
	Info   namespace.Info
}

// Restore copies source and all below it to target in volume, as blindfs.Volume.Restore describes. path names
// target in errors.
func Restore(ctx context.Context, volume *client.Volume, source *Node, target Target, path string) error {
	r := &restorer{tree: volume, copies: map[format.FileID]format.FileID{}}
	return r.restoreEntry(ctx, source, target, path)
}

type restorer struct {
	tree *client.Volume
	// copies has the copy of each inode with several links. Only the caller's goroutine restores those.
	copies map[format.FileID]format.FileID
}

func (r *restorer) restoreEntry(ctx context.Context, source *Node, target Target, path string) error {
	id, err := r.restoreInode(ctx, source, target)
	if err == nil && source.Mode.IsDir() {
		if err := r.restoreChildren(ctx, source, id, path); err != nil {
			return err
		}
		err = r.restoreAttributes(ctx, source, namespace.Info{ID: id})
	}
	if err != nil {
		return &fs.PathError{Op: "restore", Path: path, Err: err}
	}
	return nil
}

// restoreChildren restores small files in parallel and the rest one by one, which bounds memory.
func (r *restorer) restoreChildren(ctx context.Context, source *Node, directory format.FileID, path string) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(restoreConcurrency)
	err := source.VisitChildren(ctx, func(name string, child *Node) error {
		restoreChild := func() error {
			info, err := r.tree.Lookup(ctx, directory, name)
			if err != nil && !errors.Is(err, errcode.NotFound) {
				return err
			}
			return r.restoreEntry(ctx, child, Target{Parent: directory, Name: name, Exists: err == nil, Info: info}, JoinName(path, name))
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
func (r *restorer) restoreInode(ctx context.Context, source *Node, target Target) (format.FileID, error) {
	switch {
	case target.Exists && source.Mode.IsDir() != target.Info.Mode.IsDir():
		return format.FileID{}, errcode.New(errcode.Exists, "mode is %v, but %v in the source; move it away first", target.Info.Mode, source.Mode)
	case source.Mode.IsDir() && target.Exists:
		return target.Info.ID, nil
	case source.Mode.IsDir():
		info, err := r.tree.Create(ctx, target.Parent, target.Name, source.describeCopy())
		return info.ID, err
	}
	id, isCopied := format.FileID{}, false
	if source.LinkCount > 1 {
		id, isCopied = r.copies[source.ID]
	}
	var err error
	if !isCopied {
		id, err = r.restoreFile(ctx, source, target)
	} else if target.Info.ID != id {
		_, err = r.tree.Link(ctx, id, target.Parent, target.Name, target.Exists)
	}
	if source.LinkCount > 1 {
		r.copies[source.ID] = id
	}
	return id, err
}

func (n *Node) describeCopy() namespace.NewInode {
	return namespace.NewInode{Mode: n.Mode, UID: n.UID, GID: n.GID, Target: n.Target, Device: n.Device}
}

func (r *restorer) restoreFile(ctx context.Context, source *Node, target Target) (id format.FileID, err error) {
	if target.Exists {
		if isEqual, err := HasEqualContents(ctx, source, &Node{VolumeSource{r.tree}, target.Info}); err != nil {
			return id, err
		} else if isEqual {
			return target.Info.ID, r.restoreAttributes(ctx, source, target.Info)
		}
	}
	description, isSmall := source.describeCopy(), source.Size < smallFileSize
	if source.Mode.IsRegular() && isSmall {
		buffer := make([]byte, content.GetPaddedSize(source.Size))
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
		_, err = r.tree.Link(ctx, info.ID, target.Parent, target.Name, target.Exists)
	}
	return info.ID, err
}

// copyContents writes whole blocks into a file that is longer than the data, as upload does.
func (r *restorer) copyContents(ctx context.Context, source *Node, id format.FileID) error {
	pin, err := source.tree.OpenVersion(ctx, source.ID)
	if err != nil {
		return err
	}
	defer pin.Close()
	end := content.GetPaddedSize(source.Size)
	writers, writersContext := errgroup.WithContext(ctx)
	writers.SetLimit(content.TransferConcurrency)
	err = r.tree.Truncate(ctx, id, end)
	for offset, dataEnd := int64(0), int64(0); offset < end && err == nil && writersContext.Err() == nil; {
		if offset == dataEnd {
			offset, dataEnd, err = findData(ctx, pin, offset, end)
			continue
		}
		start, size := offset, min(dataEnd-offset, content.ChunkSize-offset%content.ChunkSize)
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
func findData(ctx context.Context, pin content.Version, offset, paddedSize int64) (start, end int64, err error) {
	holeSize, err := content.MeasureHole(ctx, pin, offset, paddedSize)
	if err != nil {
		return 0, 0, err
	}
	end, err = pin.Seek(ctx, offset+holeSize, content.SeekHole)
	if end == pin.Info().Size || errors.Is(err, errcode.NotFound) {
		end, err = paddedSize, nil
	}
	return offset + holeSize, end, err
}

func (r *restorer) restoreAttributes(ctx context.Context, source *Node, target namespace.Info) error {
	if source.sharesHistory(target.ID) && source.ChangeIndex == target.ChangeIndex && source.ModifyTime.Equal(target.ModifyTime) {
		return nil
	}
	expected, err := source.tree.GetExtendedAttributes(ctx, source.ID)
	if err != nil {
		return err
	}
	actual, err := r.tree.GetExtendedAttributes(ctx, target.ID)
	maps.DeleteFunc(expected, namespace.IsWebDAVLock)
	maps.DeleteFunc(actual, namespace.IsWebDAVLock)
	if err == nil && !maps.EqualFunc(actual, expected, bytes.Equal) {
		err = r.tree.UpdateExtendedAttributes(ctx, target.ID, func(attributes map[string][]byte) error {
			maps.DeleteFunc(attributes, func(name string, value []byte) bool { return !namespace.IsWebDAVLock(name, value) })
			maps.Copy(attributes, expected)
			return nil
		})
	}
	if err != nil {
		return err
	}
	change := namespace.AttributeChange{Mode: &source.Mode, UID: &source.UID, GID: &source.GID, AccessTime: &source.AccessTime, ModifyTime: &source.ModifyTime}
	_, err = r.tree.SetAttributes(ctx, target.ID, change)
	return err
}
