package blindfs

import "context"

// ExtendedAttributes returns the extended attributes of the file at path by name. They are encrypted
// like its other attributes. Mounts show those whose names start with "user.".
func (v *Volume) ExtendedAttributes(ctx context.Context, path string) (_ map[string][]byte, err error) {
	defer wrapPathError(ctx, "getxattr", path, &err)
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if err != nil {
		return nil, err
	}
	return v.tree.GetExtendedAttributes(ctx, target.info.ID)
}

// SetExtendedAttribute atomically sets one extended attribute of the file at path.
func (v *Volume) SetExtendedAttribute(ctx context.Context, path, name string, value []byte) (err error) {
	defer wrapPathError(ctx, "setxattr", path, &err)
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if err != nil {
		return err
	}
	return v.tree.SetExtendedAttribute(ctx, target.info.ID, name, value, 0)
}

// RemoveExtendedAttribute removes one extended attribute of the file at path. It succeeds if that is not set.
func (v *Volume) RemoveExtendedAttribute(ctx context.Context, path, name string) (err error) {
	defer wrapPathError(ctx, "removexattr", path, &err)
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if err != nil {
		return err
	}
	return ignoreMissing(v.tree.RemoveExtendedAttribute(ctx, target.info.ID, name))
}
