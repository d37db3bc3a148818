package vfs

import "context"

// ExtendedAttributes returns the extended attributes of the file at path by name.
func (v *Volume) ExtendedAttributes(ctx context.Context, path string) (_ map[string][]byte, err error) {
	defer wrapPathError(ctx, "getxattr", path, &err)
	id, err := v.resolveID(ctx, path)
	if err != nil {
		return nil, err
	}
	return v.tree.GetExtendedAttributes(ctx, id)
}

// SetExtendedAttribute atomically sets one extended attribute of the file at path.
func (v *Volume) SetExtendedAttribute(ctx context.Context, path, name string, value []byte) (err error) {
	defer wrapPathError(ctx, "setxattr", path, &err)
	id, err := v.resolveID(ctx, path)
	if err != nil {
		return err
	}
	return v.tree.SetExtendedAttribute(ctx, id, name, value, 0)
}

// UpdateExtendedAttributes calls update with the extended attributes of the file at path, and stores its changes to the
// map atomically, unless it returns an error.
func (v *Volume) UpdateExtendedAttributes(ctx context.Context, path string, update func(map[string][]byte) error) (err error) {
	defer wrapPathError(ctx, "setxattr", path, &err)
	id, err := v.resolveID(ctx, path)
	if err != nil {
		return err
	}
	return v.tree.UpdateExtendedAttributes(ctx, id, update)
}

// RemoveExtendedAttribute removes one extended attribute of the file at path.
func (v *Volume) RemoveExtendedAttribute(ctx context.Context, path, name string) (err error) {
	defer wrapPathError(ctx, "removexattr", path, &err)
	id, err := v.resolveID(ctx, path)
	if err != nil {
		return err
	}
	return ignoreMissing(v.tree.RemoveExtendedAttribute(ctx, id, name))
}
