package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestLargeAppendAndSmallOnesAllSucceedWithin30Seconds(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"with a timeout": 0, "mount": -1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				near := cluster.OpenVolume("near")
				file := clienttest.CreateFile(t, near, nil)
				cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond, SharedBytesPerSecond: 200 << 10})
				laptop, err := cluster.Dial("laptop", func(config *client.Config) { config.Timeout = timeout }).OpenVolume(t.Context(), simcluster.VolumeName)
				require.NoError(t, err)
				stop := startPeriodicAppends(t, []*client.Volume{near}, file, 5*time.Second, []byte("record"))
				_, err = laptop.Append(t.Context(), file, make([]byte, 8<<20))
				longestWait := stop()
				knownbug.ExpectFailure(t, "known26", func(t require.TestingT) {
					require.NoError(t, err)
					require.Less(t, longestWait, 30*time.Second)
				})
			})
		})
	}
}
