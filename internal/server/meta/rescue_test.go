package meta_test

import (
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRevokedAdministratorCannotForceRejoin(t *testing.T) {
	for name, stop := range map[string]func(*simcluster.Node){"after a crash": (*simcluster.Node).Crash, "after a shutdown": (*simcluster.Node).Stop} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				admin := cluster.Dial("admin", nil)
				pool := rpc.NewPool(cluster.Net.NewHost("revoked", rpc.Peer{Role: rpc.RoleClient, Name: "revoked"}))
				defer pool.Close()
				_, err := wire.GetConsensusStatus.Call(t.Context(), pool, cluster.Meta[0].GetAddress(), &wire.Empty{})
				require.NoError(t, err)
				_, err = metaclient.Call(t.Context(), admin.Meta(), format.ClusterGroup, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "revoked"})
				require.NoError(t, err)
				time.Sleep(time.Second)
				for _, node := range cluster.Meta {
					stop(node)
				}
				survivor, emptied := cluster.Meta[0], cluster.Meta[1]
				emptied.Disk = vfs.NewCrashableMem()
				survivor.Start()
				emptied.Start()
				time.Sleep(5 * time.Second)

				_, err = wire.GetConsensusStatus.Call(t.Context(), pool, survivor.GetAddress(), &wire.Empty{})
				require.ErrorIs(t, err, errcode.PermissionDenied)
				request := &wire.ForceRejoinRequest{LostMembers: []string{emptied.Name, cluster.Meta[2].Name}}
				for _, node := range cluster.Meta[:2] {
					_, err = wire.ForceRejoin.Call(t.Context(), pool, node.GetAddress(), request)
					require.ErrorIs(t, err, errcode.PermissionDenied, node.Name)
					_, err = wire.ForceRejoin.Call(t.Context(), admin.Pool(), node.GetAddress(), request)
					require.NoError(t, err, node.Name)
				}
				require.NoError(t, cluster.Dial("later", nil).CreateVolume(t.Context(), "later"))
			})
		})
	}
}

func TestCutOffServerRefusesForceRejoinOfRevokedAdministrator(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		admin, cutOff, majority := cluster.Dial("admin", nil), cluster.Meta[2], cluster.Meta[:2]
		pool := rpc.NewPool(cluster.Net.NewHost("revoked", rpc.Peer{Role: rpc.RoleClient, Name: "revoked"}))
		defer pool.Close()
		time.Sleep(5 * time.Second)
		cluster.Net.Partition([]string{cutOff.Name}, append(listNodeNames(majority), append(listNodeNames(cluster.Storage), "admin")...))
		time.Sleep(20 * time.Second) // The majority has elected its leaders.
		_, err := metaclient.Call(t.Context(), admin.Meta(), format.ClusterGroup, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "revoked"})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		_, err = wire.GetConsensusStatus.Call(t.Context(), pool, majority[0].GetAddress(), &wire.Empty{})
		require.ErrorIs(t, err, errcode.PermissionDenied)

		_, err = wire.ForceRejoin.Call(t.Context(), pool, cutOff.GetAddress(), &wire.ForceRejoinRequest{LostMembers: listNodeNames(majority)})
		knownbug.ExpectFailure(t, "lead7", func(t require.TestingT) { require.Error(t, err) })
	})
}

func TestAdministratorWhoseRevocationWasLostCannotConfirm(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		revokeOperator := func() {
			_, err := metaclient.Call(t.Context(), s.admin.Meta(), format.ClusterGroup, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "revoked"})
			require.NoError(t, err)
		}
		confirmAsOperator := func() error {
			network := cluster.Net.NewHost(s.newName("revoked"), rpc.Peer{Role: rpc.RoleClient, Name: "revoked"})
			operator, err := client.Dial(t.Context(), client.Config{MetaAddresses: cluster.GetMetaAddresses(), Network: network})
			if err != nil {
				return err
			}
			defer operator.Close()
			return backup.ConfirmMembers(t.Context(), operator, simcluster.VolumeName, func([]*wire.Approval) error { return nil })
		}
		time.Sleep(5 * time.Second)
		cluster.Meta[0].Crash()
		revokeOperator()
		require.ErrorIs(t, confirmAsOperator(), errcode.PermissionDenied)
		cluster.Meta[1].Crash()
		cluster.Meta[2].Crash()
		s.forceRejoin(cluster.Meta[1:])

		require.ErrorIs(t, confirmAsOperator(), errcode.PermissionDenied)

		// The access log has the revocation again.
		time.Sleep(5 * time.Second)
		for _, node := range cluster.Meta {
			node.Stop()
			require.NoError(t, node.Disk.Remove(path.Join(path.Dir(identityPath), "revocations", "administrators")))
		}
		for _, node := range cluster.Meta {
			node.Start()
		}
		require.ErrorIs(t, confirmAsOperator(), errcode.PermissionDenied)
	})
}

func TestStorageServerRefusesRevokedOperatorAfterRestartInOutage(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		admin, server := cluster.Dial("admin", nil), cluster.Storage[0]
		network := cluster.Net.NewHost("revoked", rpc.Peer{Role: rpc.RoleClient, Name: "revoked"})
		fetchStats := func() error {
			pool := rpc.NewPool(network)
			defer pool.Close()
			_, err := wire.GetStorageStats.Call(t.Context(), pool, server.GetAddress(), &wire.Empty{})
			return err
		}
		time.Sleep(10 * time.Second) // The storage servers join the placement map.
		require.NoError(t, fetchStats())
		_, err := metaclient.Call(t.Context(), admin.Meta(), format.ClusterGroup, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "revoked"})
		require.NoError(t, err)
		require.ErrorIs(t, fetchStats(), errcode.PermissionDenied)

		cluster.Meta[0].Crash()
		server.Crash()
		server.Start()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, fetchStats(), errcode.PermissionDenied)
	})
}
