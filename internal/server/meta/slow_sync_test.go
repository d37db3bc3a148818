package meta_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestQuotaIsDividedWithSlowSyncsOnAllServers(t *testing.T) {
	simcluster.Run(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 4 }}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, 0)
		files := f.createFiles(3)
		time.Sleep(30 * time.Second) // The leaders spread over the servers.
		for _, node := range cluster.Meta {
			node.SetSyncDelay(2 * time.Second)
		}
		f.setLimit(1000)
		time.Sleep(5 * time.Second)
		var err error
		for index, blockCount := range []int64{1, 990, 2} {
			err = errors.Join(err, f.Truncate(t.Context(), files[index], blockCount*format.BlockSize))
		}
		require.NoError(t, err)
	})
}
