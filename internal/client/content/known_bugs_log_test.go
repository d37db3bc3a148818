package content_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestLargeAppendAndSmallOnesAllSucceedWithin30Seconds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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

// Each pause begins when a storage server has seen the attempt's last block, and so whether the append adds a block.
func TestAppendOutlastsSixPausesBeforeItsCommit(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"with a timeout": 0, "mount": -1} {
		t.Run(name, func(t *testing.T) {
			var uploads chan string
			var isObserving atomic.Bool
			observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				if put, isPut := request.(*wire.PutRequest); isPut && isObserving.Load() && put.Range.BlockCount > 1 {
					uploads <- string(put.Range.WriteId)
				}
			}
			simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
				uploads = make(chan string, 1000)
				other := cluster.OpenVolume("other")
				file, result := clienttest.CreateFile(t, other, nil), make(chan error, 1)
				paused, err := cluster.Dial("paused", func(config *client.Config) { config.Timeout = timeout }).OpenVolume(t.Context(), simcluster.VolumeName)
				require.NoError(t, err)
				cluster.Net.SetHostFaults("paused", newRoundTrip(4*time.Millisecond))
				isObserving.Store(true)
				startTime := time.Now()
				go func() {
					_, err := paused.Append(t.Context(), file, make([]byte, 5000))
					result <- err
				}()
				for isSeen := map[string]bool{}; len(isSeen) < 6; {
					if writeID := <-uploads; !isSeen[writeID] {
						isSeen[writeID] = true
						cluster.Net.Pause("paused")
						_, err := other.Append(t.Context(), file, []byte("record"))
						require.NoError(t, err)
						cluster.Net.Resume("paused")
					}
				}
				err = <-result
				knownbug.ExpectFailure(t, "known16", func(t require.TestingT) {
					require.NoError(t, err)
					require.Less(t, time.Since(startTime), 30*time.Second)
				})
			})
		})
	}
}
