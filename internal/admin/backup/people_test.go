package backup_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestPeopleBackupOfSeveralPages(t *testing.T) {
	const personCount = 150
	var encoded bytes.Buffer
	var root keyring.VerifyingKey
	options := simcluster.Options{MetaCount: 1, StorageCount: 3}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("administrator", nil)
		for index := range personCount {
			device, _ := cluster.AddPersonDevice(administrator, fmt.Sprint("person", index), fmt.Sprint("laptop", index))
			require.NoError(t, device.Close())
		}
		_, err := administrator.Disable(t.Context(), "person99", member.DisableOptions{})
		require.NoError(t, err)
		_, err = backup.WritePeople(t.Context(), administrator, &encoded)
		require.NoError(t, err)
		require.Greater(t, encoded.Len(), 300<<10)
		root = administrator.Config().Trust.Root
	})
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, operator := t.Context(), cluster.Dial("operator", nil)
		_, err := backup.Restore(ctx, operator, bytes.NewReader(encoded.Bytes()[:encoded.Len()-5000]))
		require.ErrorIs(t, err, errcode.Corrupt)
		summary, err := backup.Restore(ctx, operator, &encoded)
		require.NoError(t, err)
		require.EqualValues(t, personCount, summary.EntryCount)
		var stored *wire.Person
		for index := range personCount {
			name := fmt.Sprint("person", index)
			stored, err = session.CallCluster(ctx, operator.Client, wire.GetPerson, &wire.GetPersonRequest{Name: name})
			require.NoError(t, err)
			person, err := keyring.VerifyPerson(name, stored, root)
			require.NoError(t, err)
			require.Equal(t, index == 99, len(person.ListEnabledDevices(wire.Role_NONE)) == 0, name)
		}

		stored.Name = "impostor"
		_, err = session.CallCluster(ctx, operator.Client, wire.RestorePeople, &wire.PeoplePage{People: []*wire.Person{stored}})
		require.ErrorIs(t, err, errcode.InvalidArgument)
	})
}
