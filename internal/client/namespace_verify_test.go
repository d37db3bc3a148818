package client

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// newOfflineVolume returns a Volume that can open sealed values but has no cluster.
func newOfflineVolume() (*Volume, *seal.Keys) {
	keys := seal.NewKeys(1, seal.NewKey())
	v := &Volume{client: &Client{shardCount: 1}, id: 1, files: newCache[format.FileID, *file](16)}
	v.keys.Store(keys)
	return v, keys
}

func TestSubstitutedEntryIsRejected(t *testing.T) {
	v, keys := newOfflineVolume()
	requested, child, other := entryName{format.NewFileID(), "a"}, format.NewFileID(), format.NewFileID()
	buildView := func(name entryName, sealedChild format.FileID) *wire.InodeView {
		return &wire.InodeView{File: child[:], SealedName: name.buildValue(keys, sealedChild).SealedName}
	}
	actual, err := v.verifyEntry(t.Context(), requested, buildView(requested, child))
	require.NoError(t, err)
	require.Equal(t, child, actual)

	for description, view := range map[string]*wire.InodeView{
		"another name":   buildView(entryName{requested.parent, "b"}, child),
		"another parent": buildView(entryName{other, "a"}, child),
		"another child":  buildView(requested, other),
		"no name":        {File: child[:]},
		"no child":       {},
	} {
		_, err := v.verifyEntry(t.Context(), requested, view)
		require.ErrorIs(t, err, errcode.Corrupt, description)
	}
	_, _, err = v.openEntry(t.Context(), requested.parent, buildView(entryName{requested.parent, "../a"}, child))
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestSubstitutedAttributesAreRejected(t *testing.T) {
	v, keys := newOfflineVolume()
	id := format.NewFileID()
	padded, err := padAttributes(&wire.InodeAttributes{Mode: uint32(fs.ModeDir | 0o700)})
	require.NoError(t, err)
	valid := sealVersioned(keys.File(id), seal.PurposeAttributes, 3, padded)
	info, err := v.openInfo(t.Context(), id, &wire.InodeView{Inode: &wire.Inode{Type: wire.Inode_DIRECTORY, Attributes: valid}})
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|0o700, info.Mode)

	for description, inode := range map[string]*wire.Inode{
		"another type":    {Type: wire.Inode_SPECIAL, Attributes: valid},
		"another version": {Type: wire.Inode_DIRECTORY, Attributes: &wire.VersionedValue{Version: 4, Sealed: valid.Sealed}},
		"another inode":   {Type: wire.Inode_DIRECTORY, Attributes: sealVersioned(keys.File(format.RootID), seal.PurposeAttributes, 3, padded)},
		"another purpose": {Type: wire.Inode_DIRECTORY, Attributes: sealVersioned(keys.File(id), seal.PurposeExtendedAttributes, 3, padded)},
		"no attributes":   {Type: wire.Inode_DIRECTORY},
		"no inode":        nil,
	} {
		_, err := v.openInfo(t.Context(), id, &wire.InodeView{Inode: inode})
		require.ErrorIs(t, err, errcode.Corrupt, description)
	}
}

func TestAttributeValuesDoNotChangePaddedSize(t *testing.T) {
	early := encodeTime(time.Unix(-1, 999_999_999))
	padded, err := padAttributes(&wire.InodeAttributes{
		Mode: 1<<32 - 1, Uid: 1<<32 - 1, Gid: 1<<32 - 1, Device: 1<<64 - 1, ModifyGeneration: 1<<64 - 1,
		AccessTime: early, ModifyTime: early,
	})
	require.NoError(t, err)
	require.Len(t, padded, minPaddedSize)
}

func FuzzParsePaddedAttributes(f *testing.F) {
	padded, err := padAttributes(&wire.InodeAttributes{Mode: 0o644, Target: []byte("target")})
	require.NoError(f, err)
	f.Add(padded)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, padded []byte) {
		var first, second wire.InodeAttributes
		if err := parsePaddedAttributes(padded, &first); err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
		} else if repadded, err := padAttributes(&first); err == nil {
			require.NoError(t, parsePaddedAttributes(repadded, &second))
			require.Equal(t, first.Mode, second.Mode)
			require.Equal(t, string(first.Target), string(second.Target))
		}
	})
}
