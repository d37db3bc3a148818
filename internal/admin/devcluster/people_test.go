package devcluster_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var groupCount = flag.Int("groups", 1000, "number of groups in BenchmarkPeople")

// BenchmarkPeople logs the time of a joiner, a removal and a leaver, on real processes. Each of -members people is in two
// groups, and each of -volumes has one. Group 0 has a tenth of the volumes.
func BenchmarkPeople(b *testing.B) {
	ctx, cluster := b.Context(), devclustertest.Start(b, devcluster.Options{})
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(b, err)
	dial := func(file *config.File, storesHeads bool) *client.Client {
		clientConfig, err := file.ClientConfig()
		require.NoError(b, err)
		if !storesHeads { // Heads are written under one lock, and the setup stands for many devices.
			clientConfig.Trust.HeadDirectory = ""
		}
		dialed, err := client.Dial(ctx, clientConfig)
		require.NoError(b, err)
		b.Cleanup(func() { dialed.Close() })
		return dialed
	}
	setup, administrator := dial(file, false), dial(file, true)
	getGroup := func(index int) string { return fmt.Sprint("group-", index%*groupCount) }

	measure("enrol all people", 1, func(int) {
		runParallel(b, *memberCount, func(index int) error {
			identity, err := keyring.GenerateIdentity()
			if err != nil {
				return err
			}
			return setup.EnrolFirstDevice(ctx, keyring.NewDevice(fmt.Sprint("person-", index), wire.Role_NONE, identity))
		})
	})
	var rows []member.Membership
	for index := range 2 * *memberCount {
		rows = append(rows, member.Membership{Person: fmt.Sprint("person-", index/2), Group: getGroup(index)})
	}
	for _, name := range []string{"the first sync", "a sync without changes"} {
		measure(name, 1, func(int) {
			changes, _, err := setup.PlanSync(ctx, rows, member.SyncOptions{})
			require.NoError(b, err)
			require.NoError(b, setup.ApplySync(ctx, changes))
		})
	}
	measure("create and grant all volumes", 1, func(int) {
		runParallel(b, *volumeCount, func(index int) error {
			name, group := fmt.Sprint("matter-", index), getGroup(index)
			if index%10 == 0 {
				group = getGroup(0)
			}
			if err := setup.CreateVolume(ctx, name); err != nil {
				return err
			}
			return setup.GrantGroup(ctx, name, group, wire.Role_WRITER)
		})
	})

	enrolDevice := func(inviter *client.Client, name, deviceName string) *config.File {
		secret, err := inviter.InvitePerson(ctx, name, time.Hour)
		require.NoError(b, err)
		text, err := file.FormatInvitation(secret)
		require.NoError(b, err)
		secret, err = config.ReadInvitation(strings.NewReader(text))
		require.NoError(b, err)
		path := filepath.Join(b.TempDir(), "client.toml")
		identity, err := config.Join(ctx, path, secret, config.JoinOptions{DeviceName: deviceName, Timeout: time.Minute})
		require.NoError(b, err)
		_, err = inviter.ApprovePerson(ctx, name, identity.Fingerprint())
		require.NoError(b, err)
		joined, err := config.Load(path)
		require.NoError(b, err)
		return joined
	}
	writeFile := func(device *client.Client, volumeIndex int, name string) error {
		volume, err := device.OpenVolume(ctx, fmt.Sprint("matter-", 10*volumeIndex))
		if err == nil {
			_, err = volume.Create(ctx, format.RootID, name, namespace.NewInode{Data: []byte(name)})
		}
		return err
	}
	var joiners []*client.Client
	measure("a joiner, from the invitation to the first write", 5, func(index int) {
		name := fmt.Sprint("joiner-", index)
		joined := enrolDevice(administrator, name, "laptop")
		require.NoError(b, administrator.AddToGroup(ctx, getGroup(0), []string{name}, false))
		joiners = append(joiners, dial(joined, true))
		require.NoError(b, writeFile(joiners[index], 0, name))
	})
	measure("a new laptop, from the invitation to the first write", 3, func(index int) {
		require.NoError(b, writeFile(dial(enrolDevice(joiners[index], fmt.Sprint("joiner-", index), "desktop"), true), 1, fmt.Sprint(index)))
	})
	measure("list a person's volumes", 3, func(int) {
		access, err := administrator.DescribeAccess(ctx, "joiner-4")
		require.NoError(b, err)
		require.Len(b, access.Names, *volumeCount/10+1)
	})
	measure("remove from the large group", 1, func(int) { require.NoError(b, administrator.RemoveFromGroup(ctx, getGroup(0), []string{"joiner-0"})) })
	require.ErrorIs(b, writeFile(joiners[0], 0, "late"), errcode.PermissionDenied)
	measure("the first write to a volume after that", 20, func(index int) { require.NoError(b, writeFile(joiners[4], index, "renewed")) })
	measure("disable a person of the large group", 1, func(int) {
		_, err := administrator.Disable(ctx, "joiner-1", member.DisableOptions{})
		require.NoError(b, err)
	})
	measure("a wall", 3, func(index int) {
		_, err := administrator.Deny(ctx, fmt.Sprint("matter-", 10*index), "joiner-2")
		require.NoError(b, err)
	})
}
