package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// The device is disabled between the proposal of its approval and the commit. It can decrypt the grant in the log.
func TestRefusedGrantExposesKey(t *testing.T) {
	creator, _, trust, err := keyring.NewOrganization()
	require.NoError(t, err)
	volume, err := keyring.Create("legal", creator, trust)
	require.NoError(t, err)
	opened, err := keyring.Open(volume.Name, volume, creator, trust)
	require.NoError(t, err)
	leaver, err := keyring.GenerateIdentity()
	require.NoError(t, err)
	device := keyring.NewDevice("leaver", wire.Role_READER, leaver)
	member, err := opened.Approve(device)
	require.NoError(t, err)

	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
	require.NoError(t, err)
	defer db.Close()
	var creationErr, approvalErr error
	var answer *wire.ReadAccessResponse
	require.NoError(t, db.Store(0).Update(1, 1, func(writer kv.Writer) {
		tx := &auditWriter{Writer: writer}
		creationErr = applyCreateVolume(tx, volume)
		disableDevices(tx, []*wire.Approval{{DeviceKey: device.Key[:]}})
		approvalErr = applyAddMembers(tx, &wire.AddMembersRequest{Volume: volume.Id, Members: []*wire.Member{member}})
		answer = readAccess(tx, &wire.ReadAccessRequest{Volume: volume.Id})
	}))
	require.NoError(t, creationErr)
	require.ErrorIs(t, approvalErr, errcode.PermissionDenied)
	require.EqualValues(t, 2, answer.KeyEpoch)
}
