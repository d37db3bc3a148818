package namespace

import (
	"context"
	"encoding/binary"
	"math/bits"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Attributes are padded before they are sealed: the plaintext is the size of the message (4 bytes,
// big-endian), the message, and zeros. The seal's context is the version (8 bytes, big-endian).
const (
	paddingHeaderSize = 4
	// minPaddedSize holds any attributes without a symbolic link target.
	minPaddedSize = 256
	// linkPaddedSize holds any attributes with the longest target, so all links look alike.
	linkPaddedSize = minPaddedSize + format.BlockSize
	maxPaddedSize  = 256 << 10
)

type attributeMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

func padAttributes(message attributeMessage) ([]byte, error) {
	encoded, err := message.MarshalVT()
	if err != nil {
		return nil, err
	}
	size := paddingHeaderSize + len(encoded)
	if size > maxPaddedSize {
		return nil, errcode.New(errcode.TooLarge, "attributes have %d bytes, expected at most %d", size, maxPaddedSize)
	}
	padded := make([]byte, getPaddedSize(message, size))
	binary.BigEndian.PutUint32(padded, uint32(len(encoded)))
	copy(padded[paddingHeaderSize:], encoded)
	return padded, nil
}

// getPaddedSize reveals the length of a target or of extended attributes no more exactly than a block
// count reveals that of a file. size includes the header.
func getPaddedSize(message attributeMessage, size int) int {
	smallest := format.BlockSize
	if attributes, ok := message.(*wire.InodeAttributes); ok && len(attributes.Target) > 0 {
		smallest = linkPaddedSize
	} else if ok {
		smallest = minPaddedSize
	}
	if size <= smallest {
		return smallest
	}
	return 1 << bits.Len(uint(size-1))
}

func parsePaddedAttributes(padded []byte, message attributeMessage) error {
	if len(padded) >= paddingHeaderSize {
		size, body := uint64(binary.BigEndian.Uint32(padded)), padded[paddingHeaderSize:]
		if size <= uint64(len(body)) && message.UnmarshalVTUnsafe(body[:size]) == nil {
			return nil
		}
	}
	return errcode.New(errcode.Corrupt, "attributes of %d bytes are malformed", len(padded))
}

func sealVersioned(keys *seal.FileKeys, purpose seal.Purpose, version uint64, padded []byte) *wire.VersionedValue {
	return &wire.VersionedValue{Version: version, Sealed: keys.SealMessage(purpose, padded, binary.BigEndian.AppendUint64(nil, version))}
}

func (t *Tree) openVersioned(ctx context.Context, id format.FileID, purpose seal.Purpose, value *wire.VersionedValue, message attributeMessage) error {
	return t.volume.GetFile(id).UseKeys(ctx, func(keys *seal.FileKeys) error {
		padded, err := keys.OpenMessage(purpose, value.GetSealed(), binary.BigEndian.AppendUint64(nil, value.GetVersion()))
		if err != nil {
			return err
		}
		return parsePaddedAttributes(padded, message)
	})
}

// replacementOptions has the fields of wire.ChangeNamespaceRequest_SetAttributes with the same names.
type replacementOptions struct{ keepsMode, allowTrashed bool }

// replaceVersioned stores message as the successor of current. It fails with Conflict if current has
// been replaced already.
func (t *Tree) replaceVersioned(ctx context.Context, id format.FileID, purpose seal.Purpose, current *wire.VersionedValue, message attributeMessage, options replacementOptions) (*wire.InodeView, error) {
	padded, err := padAttributes(message)
	keepsMode := options.keepsMode && purpose == seal.PurposeAttributes
	if keepsMode && err == nil {
		keepsMode, err = t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel3)
	}
	if err != nil {
		return nil, err
	}
	return t.changeNamespace(ctx, func(_ context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
		request.Change = &wire.ChangeNamespaceRequest_SetAttributes_{SetAttributes: &wire.ChangeNamespaceRequest_SetAttributes{
			File:         id[:],
			Value:        sealVersioned(keys.File(id), purpose, current.GetVersion()+1, padded),
			Extended:     purpose == seal.PurposeExtendedAttributes,
			KeepsMode:    keepsMode,
			AllowTrashed: options.allowTrashed,
		}}
		return nil
	})
}
