package dav

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Another client makes the same rename after each round trip of a MOVE in turn.
func TestMoveThatLosesARaceChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		directories []string
		suffix      string
		// removesDestination makes the other client remove /b before its rename.
		removesDestination bool
	}{
		"file":                              {},
		"directory":                         {directories: []string{"/a"}, suffix: "/file"},
		"directory onto an empty directory": {directories: []string{"/a", "/b"}, suffix: "/file"},
		"directory onto a removed tree":     {directories: []string{"/a", "/b", "/b/old"}, suffix: "/file", removesDestination: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
				ctx, volume := t.Context(), near.volume
				for delay, status := distantDelay/2, 0; status/100 != 2; delay += 2 * distantDelay {
					require.NoError(t, volume.RemoveAll(ctx, "/b"))
					for _, directory := range test.directories {
						require.NoError(t, volume.Mkdir(ctx, directory, 0o755))
					}
					require.NoError(t, volume.WriteFile(ctx, "/a"+test.suffix, []byte("data"), 0o644))
					pending := distant.startRequest("MOVE", "/a", http.NoBody, "Destination", "/b")
					time.Sleep(delay)
					if test.removesDestination {
						_, _ = volume.Remove(ctx, "/b/old"), volume.Remove(ctx, "/b")
					}
					err := volume.Rename(ctx, "/a", "/b")
					status = <-pending
					actual, _ := volume.ReadFile(ctx, "/b"+test.suffix)
					require.Equal(t, "data", string(actual), "rename after %v", delay)
					if (err == nil) != (status == http.StatusNotFound) {
						t.Errorf("rename after %v returned %v, and MOVE %d", delay, err, status)
					}
				}
			})
		})
	}
}
