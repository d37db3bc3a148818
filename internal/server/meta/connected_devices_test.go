package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestConnectedDevicesAreThoseWithSessions(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		person, _ := cluster.AddPersonDevice(administrator, "alice", "laptop")
		member, _ := cluster.AddMember(administrator, simcluster.VolumeName, "bob", wire.Role_READER)
		for _, connected := range []*client.Client{person, member} {
			_, err := connected.GetSessionID(ctx)
			require.NoError(t, err)
		}
		listNames := func() (names []string) {
			page, err := session.CallCluster(ctx, administrator.Client, wire.ListConnectedDevices, &wire.PageRequest{})
			require.NoError(t, err)
			for _, device := range page.Devices {
				if device.MemberName != "" {
					names = append(names, device.MemberName+"/"+device.DeviceName)
				}
			}
			return names
		}
		require.ElementsMatch(t, []string{"alice/laptop", "bob/bob"}, listNames())
		require.NoError(t, member.Close())
		require.Equal(t, []string{"alice/laptop"}, listNames())
	})
}
