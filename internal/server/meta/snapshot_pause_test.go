package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The test acts as a coordinator that fails after each freeze.
func TestRepeatedSnapshotFailuresPauseWritersBriefly(t *testing.T) {
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }}
	runSnapshotTest(t, options, func(t *testing.T, f snapshotFixture) {
		pool := rpc.NewPool(f.Net.NewHost("coordinator", rpc.Peer{Role: rpc.RoleMeta, Name: f.Meta[0].Name}))
		defer pool.Close()
		coordinator := metaclient.New(pool, f.GetMetaAddresses())
		var pause time.Duration
		for id := range uint64(3) {
			_, err := metaclient.Call(t.Context(), coordinator, 1, wire.StepSnapshot, &wire.SnapshotStep{Shard: 1, Volume: f.volumeID, Id: id + 1, Action: wire.SnapshotStep_FREEZE})
			require.NoError(t, err)
			startTime := time.Now()
			_, err = f.volume.Create(t.Context(), format.RootID, fmt.Sprint(id), namespace.NewInode{})
			require.NoError(t, err)
			pause = time.Since(startTime)
		}
		knownbug.ExpectFailure(t, "doc5", func(t require.TestingT) { require.LessOrEqual(t, pause, 1500*time.Millisecond) })
	})
}
