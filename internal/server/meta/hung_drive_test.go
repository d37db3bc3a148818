package meta_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestHungDriveLeavesItsServerUp(t *testing.T) {
	var isHung atomic.Bool
	hangDrive := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for isHung.Load() && operation.Kind == errorfs.OpFileSyncData && strings.HasPrefix(operation.Path, simcluster.GetDriveDirectory(1)) && strings.Contains(operation.Path, "/log/") {
			time.Sleep(time.Second)
		}
		return nil
	})
	options := simcluster.Options{DriveCount: 2, ConfigureStorage: func(config *storage.Config) {
		if config.Name == "storage1" {
			config.FS = errorfs.Wrap(config.FS, hangDrive)
		}
	}}
	runSnapshotTest(t, options, func(t *testing.T, f snapshotFixture) {
		isHung.Store(true)
		defer isHung.Store(false)
		for index := range 40 {
			_, err := f.volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{Data: []byte("contents")})
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		info, err := f.administrator.RefreshCluster(ctx)
		require.NoError(t, err)
		for _, server := range info.Placement.Servers {
			require.False(t, server.Down, server.Name)
		}
	})
}
