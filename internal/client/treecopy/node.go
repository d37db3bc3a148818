// Package treecopy compares files, and copies a tree from a snapshot or a backup into a volume. Like every
// transfer, it reads and writes through the edge block, so its requests do not depend on a length within that block.
package treecopy

import (
	"context"
	"strings"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Source is a tree whose methods return authenticated plaintext, like those of [client.Volume].
type Source interface {
	ReadDirectory(ctx context.Context, id format.FileID, cursor []byte) (entries []namespace.Entry, next []byte, err error)
	GetExtendedAttributes(ctx context.Context, id format.FileID) (map[string][]byte, error)
	ReadAt(ctx context.Context, id format.FileID, buffer []byte, offset int64) (int, error)
	OpenVersion(ctx context.Context, id format.FileID) (content.Version, error)
}

// VolumeSource is the Source of a volume or snapshot.
type VolumeSource struct{ *client.Volume }

// OpenVersion implements Source.
func (s VolumeSource) OpenVersion(ctx context.Context, id format.FileID) (content.Version, error) {
	return s.Pin(ctx, id)
}

// Node is an inode of a Source. nil stands for an absent one.
type Node struct {
	tree Source
	namespace.Info
}

// NewNode returns the inode of source that info describes.
func NewNode(source Source, info namespace.Info) *Node { return &Node{source, info} }

// sharesHistory reports whether n and other count the same generations and changes. A backup or a restored copy of
// a volume has its IDs, and may not.
func (n *Node) sharesHistory(other *Node) bool {
	first, isFirstVolume := n.tree.(VolumeSource)
	second, isSecondVolume := other.tree.(VolumeSource)
	return isFirstVolume && isSecondVolume && n.ID == other.ID && first.IsSameVolume(second.Volume)
}

// VisitChildren visits nothing unless n is a directory.
func (n *Node) VisitChildren(ctx context.Context, visit func(name string, child *Node) error) error {
	for cursor, more := []byte(nil), n != nil && n.Mode.IsDir(); more; more = cursor != nil {
		page, next, err := n.tree.ReadDirectory(ctx, n.ID, cursor)
		if err != nil {
			return err
		}
		for _, entry := range page {
			if err := visit(entry.Name, &Node{n.tree, entry.Info}); err != nil {
				return err
			}
		}
		cursor = next
	}
	return nil
}

// JoinName appends name to a path without cleaning it.
func JoinName(directory, name string) string { return strings.TrimRight(directory, "/") + "/" + name }
