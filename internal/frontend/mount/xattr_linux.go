package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// userNamespace is the only supported namespace of extended attributes. The others hold ACLs,
// capabilities and labels that nothing here would enforce. Refusing them also answers the frequent
// probes for them without a request to the cluster.
const userNamespace = "user."

// handleXAttr is handle for a request on the extended attribute called name.
func (f *fileSystem) handleXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, handler func(context.Context, *node) error) fuse.Status {
	if !strings.HasPrefix(name, userNamespace) {
		return fuse.ENOTSUP
	}
	return f.handle(interrupt, header, func(ctx context.Context, n *node) error {
		switch err := handler(ctx, n); {
		case errors.Is(err, errcode.NotFound):
			return errnoError(syscall.ENODATA)
		case errors.Is(err, errcode.TooLarge):
			return errnoError(syscall.ENOSPC)
		default:
			return err
		}
	})
}

// copyValue returns the size of value even if it does not fit, since that is how callers ask for it.
func copyValue(destination, value []byte) (uint32, error) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), errnoError(syscall.ERANGE)
	}
	return uint32(len(value)), nil
}

func (f *fileSystem) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (size uint32, status fuse.Status) {
	if name == capabilityAttribute {
		if f.recordCapabilityQuery(header, len(destination)) {
			return 1, fuse.OK
		}
		return 0, fuse.ENODATA // After ENOTSUP, getxattr(2) would ask for the size again and return it.
	}
	status = f.handleXAttr(interrupt, header, name, func(ctx context.Context, n *node) (err error) {
		if err := f.recheckPermission(n, header.Caller, unix.R_OK); err != nil {
			return err
		}
		size, err = copyXAttr(ctx, f.volume.Inodes, n.id, name, destination)
		return err
	})
	return size, status
}

func (f *fileSystem) ListXAttr(interrupt <-chan struct{}, header *fuse.InHeader, destination []byte) (size uint32, status fuse.Status) {
	status = f.handle(interrupt, header, func(ctx context.Context, n *node) (err error) {
		size, err = copyXAttrNames(ctx, f.volume.Inodes, n.id, destination)
		return err
	})
	return size, status
}

func (f *fileSystem) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	var flags namespace.ExtendedAttributeFlags
	if in.Flags&unix.XATTR_CREATE != 0 {
		flags |= namespace.ExtendedAttributeCreate
	}
	if in.Flags&unix.XATTR_REPLACE != 0 {
		flags |= namespace.ExtendedAttributeReplace
	}
	return f.handleXAttr(interrupt, &in.InHeader, name, func(ctx context.Context, n *node) error {
		if err := f.recheckPermission(n, in.Caller, unix.W_OK); err != nil {
			return err
		}
		return f.requireLocks(n, in.Pid).SetExtendedAttribute(ctx, n.id, name, value, flags)
	})
}

func (f *fileSystem) RemoveXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if n := f.nodes.get(header.NodeId); name == capabilityAttribute && n.kernel.takeAnnouncement(header.Pid) {
		n.kernel.capabilityRemoverID.Store(header.Pid)
		n.hasLostCapability.Store(true)
		if f.cache.isTruncatingCachedFile(n, header.Pid) {
			f.cache.prepareTruncate(n, header.Pid)
		}
	}
	return f.handleXAttr(interrupt, header, name, func(ctx context.Context, n *node) error {
		if err := f.recheckPermission(n, header.Caller, unix.W_OK); err != nil {
			return err
		}
		return f.requireLocks(n, header.Pid).RemoveExtendedAttribute(ctx, n.id, name)
	})
}

func copyXAttr(ctx context.Context, volume *vfs.Inodes, id format.FileID, name string, destination []byte) (uint32, error) {
	attributes, err := volume.GetExtendedAttributes(ctx, id)
	if err != nil {
		return 0, err
	}
	value, ok := attributes[name]
	if !ok {
		return 0, errnoError(syscall.ENODATA)
	}
	return copyValue(destination, value)
}

func copyXAttrNames(ctx context.Context, volume *vfs.Inodes, id format.FileID, destination []byte) (uint32, error) {
	attributes, err := volume.GetExtendedAttributes(ctx, id)
	if err != nil {
		return 0, err
	}
	var names []byte
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		if strings.HasPrefix(name, userNamespace) {
			names = append(append(names, name...), 0)
		}
	}
	return copyValue(destination, names)
}
