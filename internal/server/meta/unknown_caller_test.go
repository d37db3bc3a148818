package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestServerOutsideTopologyCannotStepSnapshot(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		pool := rpc.NewPool(f.Net.NewHost("removed", rpc.Peer{Role: rpc.RoleMeta, Name: "removed"}))
		defer pool.Close()
		for _, address := range f.GetMetaAddresses() {
			_, err := wire.StepSnapshot.Call(t.Context(), pool, address, &wire.SnapshotStep{Shard: 1, Volume: f.volumeID, Id: 1, Action: wire.SnapshotStep_DROP})
			require.ErrorContains(t, err, "not known as a metadata server")
		}
	})
}
