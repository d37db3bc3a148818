package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Extract decrypts the file or tree at sourcePath, and copies it to targetPath in volume, whose parent must exist.
// It follows no symbolic link in either path. A second call continues an interrupted one. Without mayReplace, it
// fails with Exists if targetPath exists.
func (a *Archive) Extract(ctx context.Context, sourcePath string, volume *client.Volume, targetPath string, mayReplace bool) error {
	source, err := a.resolveSource(ctx, sourcePath)
	if err != nil {
		return err
	}
	target, err := ResolveTarget(ctx, volume, targetPath)
	if err != nil {
		return err
	}
	target.NoReplace = !mayReplace
	return treecopy.Restore(ctx, volume, source, target, targetPath)
}

func listNames(slashPath string) []string {
	return strings.FieldsFunc(path.Clean("/"+slashPath), func(character rune) bool { return character == '/' })
}

// resolveSource compares decrypted names, so it needs no name hash of any key epoch.
func (a *Archive) resolveSource(ctx context.Context, sourcePath string) (*treecopy.Node, error) {
	view, err := a.loadInode(format.RootID[:])
	if err != nil {
		return nil, err
	}
	root, err := a.keys.OpenExportedEntry(ctx, &wire.ExportedEntry{View: view})
	if err != nil {
		return nil, err
	}
	node := treecopy.NewNode(a, root.Info)
	for _, expectedName := range listNames(sourcePath) {
		parent := node
		err := parent.VisitChildren(ctx, func(name string, child *treecopy.Node) error {
			if a.keys.GetNameFolding().AreEqual(name, expectedName) {
				node = child
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
		if node == parent {
			return nil, errcode.New(errcode.NotFound, "the backup has no path %q", sourcePath)
		}
	}
	return node, nil
}

// ResolveTarget returns the entry that Extract would write.
func ResolveTarget(ctx context.Context, volume *client.Volume, targetPath string) (target treecopy.Target, err error) {
	target.Info, err = volume.Stat(ctx, format.RootID)
	for _, name := range listNames(targetPath) {
		if err != nil {
			return target, fmt.Errorf("parent of %q: %w", targetPath, err)
		}
		target.Parent, target.Name = target.Info.ID, name
		target.Info, err = volume.Lookup(ctx, target.Parent, name)
	}
	if target.Exists = err == nil; errors.Is(err, errcode.NotFound) {
		err = nil
	}
	return target, err
}
