package dav

import (
	"errors"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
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

// listSourceWithExpiredFile lists /source/x/file, and calls remove, which unlinks it. It returns the rest of the copy, after the grace period.
func listSourceWithExpiredFile(s *testServer, remove func() error) (finishCopy func() error) {
	volume, ctx := s.volume, s.Context()
	require.NoError(s, errors.Join(volume.MkdirAll(ctx, "/source/x", 0o755), volume.WriteFile(ctx, "/source/x/file", nil, 0o644), volume.Mkdir(ctx, "/copy", 0o755)))
	source, err := volume.Inodes().Lookup(ctx, format.RootID, "source")
	require.NoError(s, err)
	entries, err := listTree(ctx, volume.Inodes(), &copiedEntry{info: source, destination: "/copy"})
	require.NoError(s, errors.Join(err, remove()))
	time.Sleep(time.Minute)
	e := &exchange{ctx: ctx, volume: routedVolume{Volume: volume}, request: s.newRequest("COPY", "/source", nil), path: "/source", copySource: "/source", destination: "/copy"}
	return func() error { return e.copyEntries(volume.Inodes(), entries[1:], true, false) }
}

// The file has a successor, which the path of the source no longer leads to.
func TestCopyOmitsNoFileOfReplacedOrMovedSource(t *testing.T) {
	for removed, created := range map[string]string{"/old": "/source/new", "/old/x": "/old/x"} {
		runWithSimulatedServer(t, func(s *testServer) {
			volume, ctx := s.volume, s.Context()
			err := listSourceWithExpiredFile(s, func() error {
				return errors.Join(volume.Rename(ctx, "/source", "/old"), volume.RemoveAll(ctx, removed),
					volume.MkdirAll(ctx, created, 0o755), volume.WriteFile(ctx, created+"/file", nil, 0o644))
			})()
			require.Error(s, err, removed)
			require.Equal(s, http.StatusNotFound, getStatus(err), "%s: %v", removed, err)
		})
	}
}

// The file is created between each two requests of the copy.
func TestCopySucceedsBesideRecreatedFile(t *testing.T) {
	const oneWayDelay = 100 * time.Millisecond
	for index := range time.Duration(8) {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
			s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
			other, err := vfs.NewClient(cluster.Dial("other", nil), "").Volume(t.Context(), strings.ToLower(t.Name()))
			require.NoError(t, err)
			finishCopy := listSourceWithExpiredFile(s, func() error { return s.volume.RemoveAll(t.Context(), "/source/x/file") })
			cluster.Net.SetHostFaults("dav", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
			var group errgroup.Group
			group.Go(finishCopy)
			time.Sleep(2 * oneWayDelay * index)
			require.NoError(t, errors.Join(other.WriteFile(t.Context(), "/source/x/file", nil, 0o644), group.Wait()), "round trip %d", index)
		})
	}
}
