package transfer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A killed process leaves the names that exist at that moment.
func TestIncompleteDownloadHasNoName(t *testing.T) {
	runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		directory := t.TempDir()
		path := filepath.Join(directory, "file")
		cluster.Net.SetHostFaults("reader", simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		reader := openVolume(t, cluster, "reader")
		for _, text := range []string{"created", "replaced"} {
			data, result := bytes.Repeat([]byte(text), 1<<20), make(chan error, 1)
			require.NoError(t, volume.WriteFile(t.Context(), "/file", data, 0o640))
			go func() { result <- Get(t.Context(), reader, "/file", path, Options{Progress: &Progress{}}) }()
			names := map[string]bool{}
			for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
				synctest.Wait()
				isRunning = len(result) == 0
				entries, err := os.ReadDir(directory)
				require.NoError(t, err)
				for _, entry := range entries {
					names[entry.Name()] = true
				}
			}
			require.NoError(t, <-result)
			require.Equal(t, map[string]bool{"file": true}, names)
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, actual))
		}
	})
}
