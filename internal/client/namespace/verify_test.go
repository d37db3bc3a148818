package namespace_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestSubstitutedEntryIsRejected(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		v := cluster.OpenVolume("reader")
		keys := v.GetKeys()
		parent, child, other := format.NewFileID(), format.NewFileID(), format.NewFileID()
		buildView := func(sealedParent format.FileID, name string, sealedChild format.FileID) *wire.InodeView {
			return &wire.InodeView{File: child[:], SealedName: keys.File(sealedParent).SealName(name, sealedChild)}
		}
		actual, err := v.VerifyEntry(t.Context(), parent, "a", buildView(parent, "a", child))
		require.NoError(t, err)
		require.Equal(t, child, actual)

		for description, view := range map[string]*wire.InodeView{
			"another name":   buildView(parent, "b", child),
			"another parent": buildView(other, "a", child),
			"another child":  buildView(parent, "a", other),
			"no name":        {File: child[:]},
			"no child":       {},
		} {
			_, err := v.VerifyEntry(t.Context(), parent, "a", view)
			require.ErrorIs(t, err, errcode.Corrupt, description)
		}
		_, _, err = v.OpenEntry(t.Context(), parent, buildView(parent, "../a", child))
		require.ErrorIs(t, err, errcode.Corrupt)
	})
}

func TestSubstitutedAttributesAreRejected(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		v := cluster.OpenVolume("reader")
		keys := v.GetKeys()
		id := format.NewFileID()
		padded, err := namespace.PadAttributes(&wire.InodeAttributes{Mode: uint32(fs.ModeDir | 0o700)})
		require.NoError(t, err)
		valid := namespace.SealVersioned(keys.File(id), seal.PurposeAttributes, 3, padded)
		info, err := v.OpenInfo(t.Context(), id, &wire.InodeView{Inode: &wire.Inode{Type: wire.Inode_DIRECTORY, Attributes: valid}})
		require.NoError(t, err)
		require.Equal(t, fs.ModeDir|0o700, info.Mode)

		for description, inode := range map[string]*wire.Inode{
			"another type":    {Type: wire.Inode_SPECIAL, Attributes: valid},
			"another version": {Type: wire.Inode_DIRECTORY, Attributes: &wire.VersionedValue{Version: 4, Sealed: valid.Sealed}},
			"another inode":   {Type: wire.Inode_DIRECTORY, Attributes: namespace.SealVersioned(keys.File(format.RootID), seal.PurposeAttributes, 3, padded)},
			"another purpose": {Type: wire.Inode_DIRECTORY, Attributes: namespace.SealVersioned(keys.File(id), seal.PurposeExtendedAttributes, 3, padded)},
			"no attributes":   {Type: wire.Inode_DIRECTORY},
			"no inode":        nil,
		} {
			_, err := v.OpenInfo(t.Context(), id, &wire.InodeView{Inode: inode})
			require.ErrorIs(t, err, errcode.Corrupt, description)
		}
	})
}
