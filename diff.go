package blindfs

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Difference is a path that was added, removed or changed.
type Difference struct {
	Path string
	// Before is nil if the path was added, and After if it was removed.
	Before, After fs.FileInfo
}

// Diff calls visit for each path at or below root whose type, contents, mode or owner differs between v, usually
// a snapshot, and later. It follows no symbolic link below root, and sorts the names of each directory in memory.
// It reads a file only if that was rewritten and has kept its number of blocks.
func (v *Volume) Diff(ctx context.Context, later *Volume, root string, visit func(Difference) error) (err error) {
	defer wrapPathError(ctx, "diff", root, &err)
	var sides [2]*treeNode
	for index, volume := range []*Volume{v, later} {
		if target, err := volume.resolveExisting(ctx, root, keepSymlink); err == nil {
			sides[index] = &treeNode{volume.tree, target.info}
		} else if !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.NotDirectory) || index == 1 && sides[0] == nil {
			return err
		}
	}
	return diffTrees(ctx, root, sides[0], sides[1], visit)
}

// treeNode is a file or directory of a volume or snapshot. nil stands for an absent one.
type treeNode struct {
	tree *client.Volume
	namespace.Info
}

func (n *treeNode) getFileInfo(path string) fs.FileInfo {
	if n == nil {
		return nil
	}
	return newFileInfo(path, n.Info)
}

// visitChildren visits nothing unless n is a directory.
func (n *treeNode) visitChildren(ctx context.Context, visit func(name string, child *treeNode) error) error {
	for cursor, more := []byte(nil), n != nil && n.Mode.IsDir(); more; more = cursor != nil {
		page, next, err := n.tree.ReadDirectory(ctx, n.ID, cursor)
		if err != nil {
			return err
		}
		for _, entry := range page {
			if err := visit(entry.Name, &treeNode{n.tree, entry.Info}); err != nil {
				return err
			}
		}
		cursor = next
	}
	return nil
}

func joinName(directory, name string) string { return strings.TrimRight(directory, "/") + "/" + name }

func diffTrees(ctx context.Context, path string, before, after *treeNode, visit func(Difference) error) error {
	isEqual, err := hasEqualContents(ctx, before, after)
	if err == nil && (!isEqual || before.Mode != after.Mode || before.UID != after.UID || before.GID != after.GID) {
		err = visit(Difference{path, before.getFileInfo(path), after.getFileInfo(path)})
	}
	if err != nil {
		return err
	}
	children := map[string][2]*treeNode{}
	for index, side := range []*treeNode{before, after} {
		err := side.visitChildren(ctx, func(name string, child *treeNode) error {
			sides := children[name]
			sides[index] = child
			children[name] = sides
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(children)) {
		if err := diffTrees(ctx, joinName(path, name), children[name][0], children[name][1], visit); err != nil {
			return err
		}
	}
	return nil
}

// hasEqualContents does not compare the entries of directories. It reads two files with equal block counts even if
// their sizes differ, because servers would otherwise see whether the sizes are equal.
func hasEqualContents(ctx context.Context, first, second *treeNode) (bool, error) {
	switch {
	case first == nil || second == nil || first.Mode.Type() != second.Mode.Type() || getPaddedSize(first.Size) != getPaddedSize(second.Size):
		return false, nil
	case !first.Mode.IsRegular():
		return first.Target == second.Target && first.Device == second.Device, nil
	case first.ID == second.ID && first.PlaintextGeneration == second.PlaintextGeneration:
		return true, nil
	}
	var pins [2]*content.Pin
	for index, side := range []*treeNode{first, second} {
		pin, err := side.tree.Pin(ctx, side.ID)
		if err != nil {
			return false, err
		}
		defer pin.Close()
		pins[index] = pin
	}
	return hasEqualBytes(ctx, pins)
}

// hasEqualBytes starts with the edge block, where a different size looks to servers like different contents.
func hasEqualBytes(ctx context.Context, pins [2]*content.Pin) (bool, error) {
	end := getPaddedSize(pins[0].Info().Size)
	buffers := [2][]byte{make([]byte, min(end, chunkSize)), make([]byte, min(end, chunkSize))}
	edgeOffset := end - format.BlockSize
	isEqual, err := hasEqualChunk(ctx, pins, buffers, edgeOffset)
	for offset := int64(0); offset < edgeOffset && isEqual; offset += chunkSize {
		commonHoleSize := end - offset
		for _, pin := range pins {
			holeSize, err := measureHole(ctx, pin, offset, end)
			if err != nil {
				return false, err
			}
			commonHoleSize = min(commonHoleSize, holeSize)
		}
		offset += commonHoleSize
		isEqual, err = hasEqualChunk(ctx, pins, buffers, offset)
	}
	return isEqual, err
}

func hasEqualChunk(ctx context.Context, pins [2]*content.Pin, buffers [2][]byte, offset int64) (bool, error) {
	for index, pin := range pins {
		byteCount, err := pin.ReadAt(ctx, buffers[index], offset)
		if err != nil {
			return false, err
		}
		buffers[index] = buffers[index][:byteCount]
	}
	return bytes.Equal(buffers[0], buffers[1]), nil
}
