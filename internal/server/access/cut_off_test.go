package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestCutOffServerRefusesRevokedAdministrator(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator, server := cluster.Dial("first", nil), cluster.Storage[0]
		pool := rpc.NewPool(cluster.Net.NewHost("operator", rpc.Peer{Role: rpc.RoleClient, Name: "operator"}))
		defer pool.Close()
		fetchStatistics := func() error {
			_, err := wire.GetStorageStats.Call(t.Context(), pool, server.GetAddress(), &wire.Empty{})
			return err
		}
		readBlock := func() error {
			blocks := &wire.FragmentRange{Volume: 1, File: make([]byte, 16), WriteId: make([]byte, 16), BlockCount: 1}
			_, err := wire.Get.Call(t.Context(), pool, server.GetAddress(), &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}})
			return err
		}
		time.Sleep(time.Second) // The storage servers register.
		require.NoError(t, fetchStatistics())

		cluster.Net.Partition([]string{server.Name}, []string{"meta1", "meta2", "meta3"})
		response, err := session.CallCluster(t.Context(), administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "operator"})
		require.NoError(t, err)
		require.Equal(t, []string{server.Name}, response.UnconfirmedServers)
		time.Sleep(time.Minute)
		require.ErrorContains(t, readBlock(), "read access rights")
		require.NoError(t, fetchStatistics(), "a rescue command needs no lease")

		cluster.Net.Heal()
		time.Sleep(time.Minute)
		require.ErrorIs(t, fetchStatistics(), errcode.PermissionDenied)
	})
}
