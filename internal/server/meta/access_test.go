package meta

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// A purge waits for the shards in the same way as a new key epoch.
func TestShardsAreFencedBeforeTheReply(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		identity, _, trust, err := keyring.NewOrganization()
		require.NoError(c, err)
		volume, err := keyring.Create("purged", identity, trust)
		require.NoError(c, err)
		mustCall(c, format.ClusterGroup, wire.CreateVolume, volume)
		mustCall(c, format.ClusterGroup, wire.DeleteVolume, &wire.DeleteVolumeRequest{Volume: volume.Id})
		deleted := mustCall(c, format.ClusterGroup, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true}).Volumes[0]
		mustCall(c, format.ClusterGroup, wire.EndDeletion, &wire.EndDeletionRequest{
			Volume: volume.Id, PurgeTime: deleted.PurgeTime, Purge: true, DeviceProof: chain.SignDeviceProof(volume.Id, identity.SigningKey()),
		})
		for _, replica := range c.servers[0].shards[1 : 1+c.servers[0].router.GetShardCount()] {
			require.NoError(c, replica.group.Read(c.Context(), func(reader kv.Reader) error {
				require.Equal(c, uint64(math.MaxUint64), content.GetKeyEpochFence(reader, format.VolumeID(volume.Id)), "shard %d", replica.Index)
				return nil
			}))
		}
	})
}

// A change that has passed a gate before the exposure can reach its shard after it.
func TestShardsRefuseExposedEpochOnlyInChanges(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		identity, _, trust, err := keyring.NewOrganization()
		require.NoError(c, err)
		volume, err := keyring.Create("exposed", identity, trust)
		require.NoError(c, err)
		mustCall(c, format.ClusterGroup, wire.CreateVolume, volume)
		key := identity.VerifyingKey()
		mustCall(c, format.ClusterGroup, wire.DisableDevices, &wire.DisableDevicesRequest{MemberName: "admin", Devices: []*wire.FindMemberDevicesResponse_Device{{Key: key[:]}}})
		for _, replica := range c.servers[0].shards[1 : 1+c.servers[0].router.GetShardCount()] {
			require.NoError(c, replica.group.Read(c.Context(), func(reader kv.Reader) error {
				fence := content.LoadVolumeFence(reader, format.VolumeID(volume.Id))
				require.EqualValues(c, 2, fence.GetLowestNewKeyEpoch(), "shard %d", replica.Index)
				require.Zero(c, fence.KeyEpoch, "shard %d", replica.Index)
				return nil
			}))
		}
	})
}
