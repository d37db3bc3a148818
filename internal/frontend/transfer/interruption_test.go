package transfer

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// openVolume returns a client whose calls outlast its session.
func openVolume(t *testing.T, cluster *simcluster.Cluster, host string) *vfs.Volume {
	connection := cluster.Dial(host, func(config *client.Config) { config.Timeout = 5 * time.Minute })
	volume, err := vfs.NewClient(connection, "").Volume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	return volume
}

func runWithVolume(t *testing.T, test func(*testing.T, *simcluster.Cluster, *vfs.Volume)) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, cluster, openVolume(t, cluster, "client"))
	})
}

func TestTransfersOutliveTheirSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		ctx, path, data := t.Context(), filepath.Join(t.TempDir(), "file"), make([]byte, 48<<20)
		rand.Read(data)
		// runInterrupted returns the number of bytes that the transfer has moved.
		runInterrupted := func(transfer func(Options) error, duringOutage func()) int64 {
			cluster.Net.SetHostFaults("client", simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
			progress, result := &Progress{}, make(chan error, 1)
			go func() { result <- transfer(Options{Progress: progress}) }()
			for progress.ByteCount.Load() < 8<<20 && len(result) == 0 {
				time.Sleep(time.Millisecond)
			}
			cluster.Net.Isolate("client")
			time.Sleep(2 * time.Minute)
			require.Empty(t, result)
			duringOutage()
			cluster.Net.Heal()
			require.NoError(t, <-result)
			return progress.ByteCount.Load()
		}
		requireDownloaded := func() {
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, actual))
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
		runInterrupted(func(options Options) error { return Put(ctx, volume, path, "/file", options) }, func() {})
		require.NoError(t, os.Remove(path))

		getFile := func(options Options) error { return Get(ctx, volume, "/file", path, options) }
		volume = openVolume(t, cluster, "client") // Its cache is empty.
		require.EqualValues(t, len(data), runInterrupted(getFile, func() {}))
		requireDownloaded()

		volume = openVolume(t, cluster, "client")
		runInterrupted(getFile, func() {
			data = []byte("another generation")
			require.NoError(t, openVolume(t, cluster, "writer").WriteFile(ctx, "/file", data, 0o600))
		})
		requireDownloaded()
	})
}
