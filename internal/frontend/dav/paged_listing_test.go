package dav

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// As in readdir, a file that is renamed during a listing can have either name, both or none.
func TestListingBesideRenamesHasEveryOtherFileOnce(t *testing.T) {
	const fileCount = wire.MaxEntriesPerPage + 200
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
		other, err := vfs.NewClient(cluster.Dial("other", nil), "").Volume(t.Context(), strings.ToLower(t.Name()))
		require.NoError(t, err)
		formatPrefix := func(index int) string { return fmt.Sprintf("/file%d.", index) }
		for index := range fileCount {
			require.NoError(t, other.WriteFile(t.Context(), formatPrefix(index)+"old", nil, 0o644))
		}
		cluster.Net.SetHostFaults("dav", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		var renamer sync.WaitGroup
		renamer.Go(func() {
			for index := 1; index < fileCount; index += 2 {
				assert.NoError(t, other.Rename(t.Context(), formatPrefix(index)+"old", formatPrefix(index)+"new"))
				time.Sleep(6 * time.Millisecond)
			}
		})
		listing, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/", "", "Depth", "1")
		renamer.Wait()
		for index := 0; index < fileCount; index += 2 {
			require.Equal(t, 1, strings.Count(listing, formatPrefix(index)), "entries of file %d", index)
		}
	})
}
