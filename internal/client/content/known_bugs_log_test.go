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
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A modified server can imitate these faults, so each costs one of the six drafts.
func TestAppendOutlastsSixLostLeases(t *testing.T) {
	var isUploading chan struct{}
	var isObserving atomic.Bool
	observe := func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		if _, isPut := request.(*wire.PutRequest); isPut && caller.Role == rpc.RoleClient && isObserving.CompareAndSwap(true, false) {
			isUploading <- struct{}{}
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		isUploading = make(chan struct{}, 1)
		other, paused := cluster.OpenVolume("other"), cluster.OpenVolume("paused")
		file, result := clienttest.CreateFile(t, other, nil), make(chan error, 1)
		cluster.Net.SetHostFaults("paused", newRoundTrip(20*time.Millisecond))
		isObserving.Store(true)
		go func() {
			_, err := paused.Append(t.Context(), file, make([]byte, 512<<10))
			result <- err
		}()
		for range 6 {
			select {
			case <-isUploading:
			case <-time.After(5 * time.Second): // An attempt has escaped its pause.
			}
			cluster.Net.Pause("paused")
			_, err := other.Append(t.Context(), file, []byte("record"))
			require.NoError(t, err)
			cluster.Net.Resume("paused")
			time.Sleep(25 * time.Millisecond) // The rest of the upload arrives, and the next has not begun.
			isObserving.Store(true)
		}
		err := <-result
		knownbug.ExpectIntermittentFailure(t, "known16", func(t require.TestingT) { require.NoError(t, err) })
	})
}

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
