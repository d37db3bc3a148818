package dav

import (
	"errors"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The snapshot is deleted between each two requests of a COPY out of it in turn.
func TestCopyOutOfDeletedSnapshotOmitsNoFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		require.NoError(t, errors.Join(
			volume.MkdirAll(ctx, "/source/x", 0o755), volume.WriteFile(ctx, "/source/a", []byte("a"), 0o644), volume.WriteFile(ctx, "/source/x/b", []byte("b"), 0o644),
		))
		for index, isFinished := 0, false; !isFinished; index++ {
			name, delay := strconv.Itoa(index), distantDelay/2+time.Duration(index)*2*distantDelay
			require.NoError(t, volume.CreateSnapshot(ctx, name))
			status := distant.startRequest("COPY", "/.snapshots/"+name+"/source", http.NoBody, "Destination", "/"+name)
			time.Sleep(delay)
			isFinished = len(status) > 0
			require.NoError(t, volume.DeleteSnapshot(ctx, name))
			if actual := <-status; actual != http.StatusNotFound || isFinished {
				require.Equal(t, http.StatusCreated, actual, "after %v", delay)
				require.Equal(t, []string{"a", "b"}, near.readFilesBelow("/"+name), "after %v", delay)
			}
		}
	})
}
