package namespace

import (
	"context"
	"strings"

	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Linux's limits on one extended attribute. All of an inode's together must fit in maxPaddedSize.
const (
	maxExtendedNameSize  = 255
	maxExtendedValueSize = 64 << 10
)

// ExtendedAttributeFlags are preconditions of SetExtendedAttribute.
type ExtendedAttributeFlags uint32

const (
	// ExtendedAttributeCreate fails with Exists if the attribute is set.
	ExtendedAttributeCreate ExtendedAttributeFlags = 1 << iota
	// ExtendedAttributeReplace fails with NotFound if the attribute is not set.
	ExtendedAttributeReplace
)

// GetExtendedAttributes returns the extended attributes of an inode by name.
func (t *Tree) GetExtendedAttributes(ctx context.Context, id format.FileID) (map[string][]byte, error) {
	var sealed *wire.VersionedValue
	if t.leases.View(func(view *readlease.View) (ok bool) {
		sealed, ok = view.Get(getLeasedObject(id), extendedFactKey{}).(*wire.VersionedValue)
		return ok
	}) {
		return t.openExtendedAttributes(ctx, id, sealed)
	}
	attributes, _, err := t.fetchExtendedAttributes(ctx, id)
	return attributes, err
}

func validateExtendedAttribute(name string, value []byte) error {
	switch {
	case name == "" || strings.Contains(name, "\x00"):
		return errcode.New(errcode.InvalidArgument, "extended attribute name is empty or contains a NUL byte")
	case len(name) > maxExtendedNameSize:
		return errcode.New(errcode.NameTooLong, "extended attribute name has %d bytes, expected at most %d", len(name), maxExtendedNameSize)
	case len(value) > maxExtendedValueSize:
		return errcode.New(errcode.TooLarge, "extended attribute value has %d bytes, expected at most %d", len(value), maxExtendedValueSize)
	}
	return nil
}

// SetExtendedAttribute atomically sets one extended attribute.
func (t *Tree) SetExtendedAttribute(ctx context.Context, id format.FileID, name string, value []byte, flags ExtendedAttributeFlags) error {
	return t.UpdateExtendedAttributes(ctx, id, func(attributes map[string][]byte) error {
		err := flags.checkPresence(attributes, name)
		attributes[name] = value
		return err
	})
}

// RemoveExtendedAttribute removes one extended attribute. It fails with NotFound if it is not set.
func (t *Tree) RemoveExtendedAttribute(ctx context.Context, id format.FileID, name string) error {
	return t.UpdateExtendedAttributes(ctx, id, func(attributes map[string][]byte) error {
		err := ExtendedAttributeReplace.checkPresence(attributes, name)
		delete(attributes, name)
		return err
	})
}

func (flags ExtendedAttributeFlags) checkPresence(attributes map[string][]byte, name string) error {
	switch _, present := attributes[name]; {
	case present && flags&ExtendedAttributeCreate != 0:
		return errcode.New(errcode.Exists, "extended attribute %q", name)
	case !present && flags&ExtendedAttributeReplace != 0:
		return errcode.New(errcode.NotFound, "extended attribute %q", name)
	}
	return nil
}

func (t *Tree) fetchExtendedAttributes(ctx context.Context, id format.FileID) (map[string][]byte, *wire.VersionedValue, error) {
	view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true, IncludeExtendedAttributes: true})
	if err != nil {
		return nil, nil, err
	}
	t.leases.Put(getLeasedObject(id), getLeasedVersion(view.Inode), newExtendedFact(view.ExtendedAttributes))
	attributes, err := t.openExtendedAttributes(ctx, id, view.ExtendedAttributes)
	return attributes, view.ExtendedAttributes, err
}

// openExtendedAttributes authenticates sealed, which is nil if the inode has never had any.
func (t *Tree) openExtendedAttributes(ctx context.Context, id format.FileID, sealed *wire.VersionedValue) (map[string][]byte, error) {
	var list wire.ExtendedAttributes
	if sealed != nil {
		if err := t.openVersioned(ctx, id, seal.PurposeExtendedAttributes, sealed, &list); err != nil {
			return nil, err
		}
	}
	attributes := make(map[string][]byte, len(list.Attributes))
	for _, attribute := range list.Attributes {
		attributes[string(attribute.Name)] = attribute.Value
	}
	return attributes, nil
}

// UpdateExtendedAttributes atomically stores the changes that edit makes, unless it returns an error.
// It calls edit again after a conflict.
func (t *Tree) UpdateExtendedAttributes(ctx context.Context, id format.FileID, edit func(map[string][]byte) error) error {
	return t.retryInodeChange(ctx, id, func(ctx context.Context) error {
		attributes, current, err := t.fetchExtendedAttributes(ctx, id)
		if err != nil {
			return err
		}
		if err := edit(attributes); err != nil {
			return err
		}
		var list wire.ExtendedAttributes
		for name, value := range attributes {
			if err := validateExtendedAttribute(name, value); err != nil {
				return err
			}
			list.Attributes = append(list.Attributes, &wire.ExtendedAttributes_Attribute{Name: []byte(name), Value: value})
		}
		_, err = t.replaceVersioned(ctx, id, seal.PurposeExtendedAttributes, current, &list, replacementOptions{keepsMode: true})
		return err
	})
}
