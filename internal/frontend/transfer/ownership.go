package transfer

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

// userNamespace holds the extended attributes that are copied to and from a local disk. The others can grant privileges, and mounts do not show them.
const userNamespace = "user."

// copyOptionalAttributes implements Options.KeepExtendedAttributes and KeepOwners for path, which is the copy of
// entry. It must precede the change of the mode, which can take away the permission to write.
func (c *copier) copyOptionalAttributes(ctx context.Context, entry item, path string) error {
	isSymlink := entry.info.Mode().Type() == fs.ModeSymlink
	if c.KeepExtendedAttributes && !isSymlink {
		attributes, err := c.readExtendedAttributes(ctx, entry.source)
		if c.isMove && err == nil {
			c.recordMovedAttributes(entry, attributes)
		}
		for name, value := range attributes {
			if err == nil && (strings.HasPrefix(name, userNamespace) || c.isBetweenVolumes()) {
				err = c.destination.SetExtendedAttribute(ctx, path, name, value)
			} else if err == nil && c.destination == fileSystem(c.volume) {
				c.attributeWarning.Do(func() {
					c.Warn(fmt.Errorf("only extended attributes that start with %q are kept, and not %s of %s", userNamespace, name, entry.source))
				})
			}
		}
		if err != nil {
			return err
		}
	}
	if c.KeepExtendedAttributes && c.isBetweenVolumes() {
		if err := c.volume.CopyWindowsAttributes(ctx, path, entry.info); err != nil {
			return err
		}
	}
	if !c.KeepOwners {
		return nil
	}
	uid, gid := getLocalOwner(entry.info)
	if attributes, ok := entry.info.Sys().(*vfs.Attributes); ok {
		uid, gid = int(attributes.UID), int(attributes.GID)
	}
	if isSymlink {
		return c.destination.Lchown(ctx, path, uid, gid)
	}
	return c.destination.Chown(ctx, path, uid, gid)
}

// readExtendedAttributes returns those of a source that are data.
func (c *copier) readExtendedAttributes(ctx context.Context, source string) (map[string][]byte, error) {
	attributes, err := c.source.ExtendedAttributes(ctx, source)
	maps.DeleteFunc(attributes, namespace.IsWebDAVLock)
	return attributes, err
}

func (localFileSystem) Chown(_ context.Context, path string, uid, gid int) error {
	return os.Chown(path, uid, gid)
}

func (localFileSystem) Lchown(_ context.Context, path string, uid, gid int) error {
	return os.Lchown(path, uid, gid)
}
