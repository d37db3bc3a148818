package access_test

import (
	"fmt"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A purge takes many commands, and deletes the inodes before the entries that name them. A read that
// has passed the gate can meet any of them.
func TestTrapReadDuringPurgeStopsNoServer(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		volume := openVolume(t, administrator)
		directory, err := volume.Create(t.Context(), format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
		require.NoError(t, err)
		for index := range 300 {
			_, err := volume.Create(t.Context(), directory.ID, fmt.Sprint(index), namespace.NewInode{Mode: fs.ModeDir})
			require.NoError(t, err)
		}
		cluster.Net.SetFaults(simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 5 * time.Millisecond})
		var deletion sync.WaitGroup
		defer deletion.Wait()
		deletion.Go(func() {
			assert.NoError(t, administrator.DeleteVolume(t.Context(), volumeName))
			assert.NoError(t, administrator.PurgeVolume(t.Context(), volumeName))
		})
		for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); {
			if _, err := volume.Resolve(t.Context(), []string{"directory", "0"}); err != nil {
				require.Contains(t, []errcode.Code{errcode.NotFound, errcode.FileDeleted, errcode.PermissionDenied}, errcode.GetCode(err), "%v", err)
			}
		}
		for _, node := range cluster.GetNodes() {
			require.Empty(t, node.Failed(), node.Name)
		}
	})
}
