package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestPutContinuesPastReservedName(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		const directoryCount = 30
		source := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(source, client.SnapshotsDirectoryName), 0o700))
		for index := range directoryCount {
			require.NoError(t, os.Mkdir(filepath.Join(source, fmt.Sprint(index)), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(source, fmt.Sprint(index), "file"), nil, 0o600))
		}
		require.ErrorContains(t, Put(t.Context(), volume, source, "/", Options{Recursive: true}), "reserved")
		for index := range directoryCount {
			_, err := volume.Stat(t.Context(), fmt.Sprintf("/%d/file", index))
			require.NoError(t, err)
		}
	})
}
