package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

func TestUpgradeRetiresKeyOfUnconfirmedRestore(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		// A leader of the second release restores two volumes, confirms one, and goes down.
		oldMap, oldLeader := g.runStorageServers(), g.findLeader()
		propose := func(command []byte) {
			_, err := g.nodes[oldLeader].Group(format.ClusterGroup).Propose(g.Context(), command)
			require.NoError(g, err)
		}
		proposeRestore := func(request *wire.RestoreRequest) { propose(append([]byte{0}, wire.MustMarshal(request)...)) }
		oldMap.Epoch, oldMap.MetaFeatureLevel, oldMap.FeatureLevel = oldMap.Epoch+1, 1, 1
		propose(wire.MustMarshal(&wire.ClusterCommand{SetPlacement: oldMap}))
		for index, name := range []string{"confirmed", "unconfirmed"} {
			id := &wire.RestoreID{Volume: uint64(1 + index), Backup: 1}
			volume := &wire.Volume{Id: id.Volume, Name: name, BlockSize: format.BlockSize, KeyEpoch: 1, KeyCommitment: make([]byte, 32), Keyring: [][]byte{{1}}}
			proposeRestore(&wire.RestoreRequest{Id: id, Begin: name})
			proposeRestore(&wire.RestoreRequest{Id: id, Stage: &wire.KeyringPage{FirstEpoch: 1, Volume: volume}})
			proposeRestore(&wire.RestoreRequest{Id: id, Publish: &wire.BackupTrailer{Volume: volume}, SuspendMembers: true})
		}
		proposeRestore(&wire.RestoreRequest{Id: &wire.RestoreID{Volume: 1}, Confirm: true})
		isKeyRetired := func(name string) bool {
			return mustCall(g, alice, wire.GetVolume, &wire.GetVolumeRequest{Name: name}).IsKeyRetired
		}
		g.net.Isolate(oldLeader)
		g.runStorageServers()
		require.False(g, isKeyRetired("unconfirmed"), "a replica of that release would diverge")

		g.net.Heal()
		g.runStorageServers()
		require.True(g, isKeyRetired("unconfirmed"))
		require.False(g, isKeyRetired("confirmed"))
	})
}
