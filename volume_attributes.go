package blindfs

import (
	"context"
	"io/fs"
	"time"
)

// Chmod sets the permission, setuid, setgid and sticky bits of the file at path.
func (v *Volume) Chmod(ctx context.Context, path string, mode fs.FileMode) error {
	return v.unwrap().Chmod(ctx, path, mode)
}

// Chown sets the owner and group of the file at path. A negative value leaves that ID unchanged.
func (v *Volume) Chown(ctx context.Context, path string, uid, gid int) error {
	return v.unwrap().Chown(ctx, path, uid, gid)
}

// Lchown is like Chown, but changes a symbolic link itself.
func (v *Volume) Lchown(ctx context.Context, path string, uid, gid int) error {
	return v.unwrap().Lchown(ctx, path, uid, gid)
}

// Chtimes sets the times of the file at path. A zero time leaves that time unchanged.
func (v *Volume) Chtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error {
	return v.unwrap().Chtimes(ctx, path, accessTime, modifyTime)
}

// Lchtimes is like Chtimes, but changes a symbolic link itself.
func (v *Volume) Lchtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error {
	return v.unwrap().Lchtimes(ctx, path, accessTime, modifyTime)
}

// ExtendedAttributes returns the extended attributes of the file at path by name. They are encrypted
// like its other attributes. Mounts show those whose names start with "user.".
func (v *Volume) ExtendedAttributes(ctx context.Context, path string) (map[string][]byte, error) {
	return v.unwrap().ExtendedAttributes(ctx, path)
}

// SetExtendedAttribute atomically sets one extended attribute of the file at path.
func (v *Volume) SetExtendedAttribute(ctx context.Context, path, name string, value []byte) error {
	return v.unwrap().SetExtendedAttribute(ctx, path, name, value)
}

// UpdateExtendedAttributes calls update with the extended attributes of the file at path, and stores
// its changes to the map atomically, unless it returns an error. It calls update again if another
// client has changed the attributes meanwhile.
func (v *Volume) UpdateExtendedAttributes(ctx context.Context, path string, update func(map[string][]byte) error) error {
	return v.unwrap().UpdateExtendedAttributes(ctx, path, update)
}

// RemoveExtendedAttribute removes one extended attribute of the file at path. It succeeds if that is not set.
func (v *Volume) RemoveExtendedAttribute(ctx context.Context, path, name string) error {
	return v.unwrap().RemoveExtendedAttribute(ctx, path, name)
}
