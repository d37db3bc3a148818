package vfs

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// listingConcurrency is the number of directories that MeasureUsage lists at once.
const listingConcurrency = 64

// Usage is the total of the regular files at or below Path. A file with several links counts once.
type Usage struct {
	Path string
	// AllocatedBytes counts one copy of each block, without holes.
	Size, AllocatedBytes, FileCount uint64
}

// usageNode is a directory, or a file with several links. Its other fields are set once listed is closed.
type usageNode struct {
	path   string
	listed chan struct{}
	// linkedID is set for a file with several links, which counts under the first of its names.
	linkedID *format.FileID
	// usage leaves out children.
	usage    Usage
	children []*usageNode
	err      error
	// volumeErr is set if err comes from the deletion of the whole snapshot or volume.
	volumeErr error
}

// usageWalk lists directories in any order, and adds them up in the order of their names.
type usageWalk struct {
	volume             *Volume
	listings           errgroup.Group
	countedLinks       map[format.FileID]bool
	reportSubdirectory func(Usage)
}

// MeasureUsage returns the total of path. reportSubdirectory receives each directory below it, after its own subdirectories.
func (v *Volume) MeasureUsage(ctx context.Context, path string, reportSubdirectory func(Usage)) (Usage, error) {
	info, err := v.Lstat(ctx, path)
	if err != nil {
		return Usage{}, err
	}
	w := usageWalk{volume: v, countedLinks: map[format.FileID]bool{}, reportSubdirectory: reportSubdirectory}
	w.listings.SetLimit(listingConcurrency)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	total, err := w.sumNode(w.startNode(ctx, path, info))
	if err == nil {
		err = v.checkSnapshotExists(ctx)
	}
	return total, err
}

// checkSnapshotExists fails if v is a deleted snapshot. The shards drop one at different times, and all after its deletion.
func (v *Volume) checkSnapshotExists(ctx context.Context) error {
	id := v.tree.GetSnapshotID()
	if id == 0 {
		return nil
	}
	snapshots, err := v.tree.ListSnapshots(ctx)
	if err == nil && !slices.ContainsFunc(snapshots, func(info *wire.SnapshotInfo) bool { return info.Id == id }) {
		return errcode.New(errcode.FileDeleted, "snapshot %d was deleted", id)
	}
	return err
}

func (r *Usage) addUsage(other Usage) {
	r.Size, r.AllocatedBytes, r.FileCount = r.Size+other.Size, r.AllocatedBytes+other.AllocatedBytes, r.FileCount+other.FileCount
}

func getFileUsage(info fs.FileInfo) (usage Usage, linkedID *format.FileID) {
	if !info.Mode().IsRegular() {
		return Usage{}, nil
	}
	attributes := info.Sys().(*Attributes)
	if attributes.LinkCount > 1 {
		linkedID = new(format.FileID(attributes.ID))
	}
	return Usage{Size: uint64(info.Size()), AllocatedBytes: attributes.StoredBlockCount * format.BlockSize, FileCount: 1}, linkedID
}

// startNode lists a directory in the background, or itself if listingConcurrency listings are running.
func (w *usageWalk) startNode(ctx context.Context, path string, info fs.FileInfo) *usageNode {
	node := &usageNode{path: path, listed: make(chan struct{})}
	node.usage, node.linkedID = getFileUsage(info)
	if !info.IsDir() {
		close(node.listed)
	} else if !w.listings.TryGo(func() error { w.listNode(ctx, node, info); return nil }) {
		w.listNode(ctx, node, info)
	}
	return node
}

func (w *usageWalk) listNode(ctx context.Context, node *usageNode, directory fs.FileInfo) {
	defer close(node.listed)
	entries, err := w.volume.ReadDirByInfo(ctx, directory)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		pathError.Path = node.path
	}
	if errors.Is(err, errcode.FileDeleted) {
		_, node.volumeErr = w.volume.Lstat(ctx, "/")
	}
	node.err = err
	for _, entry := range entries {
		info, _ := entry.Info() // A listing includes it.
		if usage, linkedID := getFileUsage(info); info.IsDir() || linkedID != nil {
			node.children = append(node.children, w.startNode(ctx, treecopy.JoinName(node.path, entry.Name()), info))
		} else {
			node.usage.addUsage(usage)
		}
	}
}

func (w *usageWalk) sumNode(node *usageNode) (Usage, error) {
	if <-node.listed; node.err != nil {
		return Usage{}, node.err
	}
	if id := node.linkedID; id != nil {
		if w.countedLinks[*id] {
			return Usage{}, nil
		}
		w.countedLinks[*id] = true
	}
	total := node.usage
	total.Path = node.path
	for _, child := range node.children {
		usage, err := w.sumNode(child)
		if child.volumeErr == nil && (errors.Is(child.err, fs.ErrNotExist) || errors.Is(child.err, errcode.FileDeleted)) {
			continue // The directory was removed after the listing of its parent.
		} else if err != nil {
			return total, err
		}
		if child.linkedID == nil {
			w.reportSubdirectory(usage)
		}
		total.addUsage(usage)
	}
	node.children = nil // This frees the subtree.
	return total, nil
}
