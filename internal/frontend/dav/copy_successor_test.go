package dav

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Between the listing and the capture, another tree takes the name of a directory, and the old one is removed.
func TestCopyTakesFilesOfSuccessorOfRemovedDirectory(t *testing.T) {
	for _, replaced := range []string{"/source/x/y", "/source/x"} {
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
			writeFiles("new", "kept")
			require.NoError(s, volume.RemoveAll(ctx, "/old"))
			time.Sleep(time.Minute)
			e := &exchange{ctx: ctx, volume: routedVolume{Volume: volume}, request: s.newRequest("COPY", "/source", nil), path: "/source", copySource: "/source", destination: "/copy"}
			require.NoError(s, e.copyEntries(volume.Inodes(), entries, true, false), replaced)
			require.Equal(s, []string{"new"}, s.readFilesBelow("/copy"), replaced)
			s.requireContent("/copy/x/y/kept", "new")
		})
	}
}
