package vfs

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/client/naming"
)

// GetNameFolding returns the rule by which the volume compares names.
func (v *Volume) GetNameFolding() naming.Folding { return v.tree.GetNameFolding() }

// getStoredName returns the name under which a replacement keeps the spelling of the entry.
func (l location) getStoredName() string { return cmp.Or(l.info.StoredName, l.name) }

// IsSpellingChange reports whether the two paths end in different spellings of one existing entry.
func (v *Volume) IsSpellingChange(ctx context.Context, oldPath, newPath string) (bool, error) {
	if v.GetNameFolding() == naming.Exact {
		return false, nil
	}
	source, sourceErr := v.resolve(ctx, oldPath, keepSymlink)
	target, targetErr := v.resolve(ctx, newPath, keepSymlink)
	isSameEntry := source.exists && target.exists && source.parent == target.parent && v.GetNameFolding().AreEqual(source.name, target.name)
	return isSameEntry && source.name != target.name, cmp.Or(ignoreMissing(sourceErr), ignoreMissing(targetErr))
}

// FindOtherSpelling returns the first stored name on a clean path that is spelled differently there, or "". It follows
// no symbolic link.
func (v *Volume) FindOtherSpelling(ctx context.Context, path string) (string, error) {
	if v.GetNameFolding() == naming.Exact {
		return "", nil
	}
	infos, err := v.tree.Resolve(ctx, splitPath(path))
	for _, info := range infos {
		if info.StoredName != "" {
			return info.StoredName, nil
		}
	}
	return "", err
}
