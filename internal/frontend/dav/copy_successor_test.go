package dav

import (
	"errors"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Between the listing and a later batch of captures, a subdirectory is replaced, or the source is removed.
func TestCopyFailsIfDirectoryIsReplacedOrSourceIsRemoved(t *testing.T) {
	for replaced, expectedStatus := range map[string]int{"/source/x/y": http.StatusServiceUnavailable, "/source/x": http.StatusServiceUnavailable, "/source": http.StatusNotFound} {
		runWithSimulatedServer(t, func(s *testServer) {
			volume, ctx := s.volume, s.Context()
			writeFiles := func(contents string, names ...string) {
				require.NoError(s, volume.MkdirAll(ctx, "/source/x/y", 0o755))
				for _, name := range names {
					require.NoError(s, volume.WriteFile(ctx, path.Join("/source/x/y", name), []byte(contents), 0o644))
				}
			}
			writeFiles("old", "deleted", "kept")
			source, err := volume.Inodes().Lookup(ctx, format.RootID, "source")
			require.NoError(s, err)
			entries, err := listTree(ctx, volume.Inodes(), &copiedEntry{info: source, destination: "/copy"})
			require.NoError(s, errors.Join(err, volume.Rename(ctx, replaced, "/old")))
			if replaced != "/source" {
				writeFiles("new", "kept")
			}
			require.NoError(s, volume.RemoveAll(ctx, "/old"))
			time.Sleep(time.Minute)
			e := &exchange{ctx: ctx, volume: routedVolume{Volume: volume}, request: s.newRequest("COPY", "/source", nil), path: "/source", copySource: "/source", destination: "/copy"}
			require.NoError(s, volume.Mkdir(ctx, "/copy", 0o755)) // The first batch has copied the root.
			err = e.copyEntries(volume.Inodes(), entries[1:], true, false)
			require.Error(s, err, replaced)
			require.Equal(s, expectedStatus, getStatus(err), "%s: %v", replaced, err)
			require.Empty(s, s.readFilesBelow("/copy"), replaced)
		})
	}
}
