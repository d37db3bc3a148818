package keyring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestOnlyCreatorSetsNameFolding(t *testing.T) {
	o := newTestOrganization(t)
	for folding, other := range map[naming.Folding]naming.Folding{naming.Exact: naming.Unicode15, naming.Unicode15: naming.Exact} {
		volume, err := CreateWithFolding(volumeName, folding, o.administrator, o.trust)
		require.NoError(t, err)
		record, err := chain.DecodeRecord(volume.Keyring[0])
		require.NoError(t, err)
		require.Equal(t, folding == naming.Exact, record.Version == format.Version, "earlier releases accept only format.Version")
		switchFolding := func(record *wire.KeyringRecord) { record.NameFolding = uint32(other) }
		_, err = Open(volumeName, editLastRecord(t, volume, nil, switchFolding), o.administrator, o.trust)
		require.ErrorIs(t, err, errcode.Corrupt)
		_, err = Open(volumeName, editLastRecord(t, volume, o.administrator, func(record *wire.KeyringRecord) { record.NameFolding = 2 }), o.administrator, o.trust)
		require.ErrorIs(t, err, errcode.UnsupportedVersion)

		members := map[VerifyingKey]*wire.Member{o.administrator.VerifyingKey(): volume.Members[0], o.trust.Root: volume.Members[1]}
		rotated := (&testVolume{t, o, volume, members}).rotate(o.administrator, "").fetch(o.administrator)
		opened, err := Open(volumeName, editLastRecord(t, rotated, o.administrator, switchFolding), o.administrator, o.trust)
		require.NoError(t, err)
		require.Equal(t, folding, opened.Keys().NameFolding())
	}
}
