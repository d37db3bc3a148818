package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func runWithTwoVolumes(t *testing.T, test func(t *testing.T, source, destination *vfs.Volume)) {
	runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, source *vfs.Volume) {
		session := vfs.NewClient(cluster.Dial("other", nil), "")
		require.NoError(t, session.CreateVolume(t.Context(), "archive"))
		destination, err := session.Volume(t.Context(), "archive")
		require.NoError(t, err)
		test(t, source, destination)
	})
}

func getFileID(t *testing.T, volume *vfs.Volume, path string) format.FileID {
	info, err := volume.Lstat(t.Context(), path)
	require.NoError(t, err)
	return info.Sys().(*vfs.Attributes).ID
}

func TestMoveKeepsSourcesWithChangedAttributes(t *testing.T) {
	runWithTwoVolumes(t, func(t *testing.T, source, destination *vfs.Volume) {
		ctx := t.Context()
		for _, name := range []string{"stream", "mode", "linked", "directory/file", "moved/file"} {
			writeEntry(t, source, "/tree/"+name, "text")
			require.NoError(t, source.SetExtendedAttribute(ctx, "/tree/"+name, "user.note", []byte("old")))
		}
		for _, name := range []string{"link1", "link2", "moved/link"} {
			require.NoError(t, source.Link(ctx, "/tree/linked", "/tree/"+name))
		}
		c := newMover(source, destination, Options{})
		require.NoError(t, c.run(ctx, "/tree", "/tree"))

		require.NoError(t, source.SetExtendedAttribute(ctx, "/tree/stream", "user.note", []byte("new")))
		require.NoError(t, source.SetExtendedAttribute(ctx, "/tree/directory", "user.note", []byte("new")))
		require.NoError(t, source.Chmod(ctx, "/tree/mode", 0o600))
		require.ErrorContains(t, c.removeSources(ctx), "kept /tree/stream")
		require.Equal(t, "directory mode stream", listTree(t, source, "/tree"))
	})
}

func TestMoveKeepsWindowsAttributes(t *testing.T) {
	runWithTwoVolumes(t, func(t *testing.T, source, destination *vfs.Volume) {
		ctx, birthTime, paths := t.Context(), time.Unix(1e8, 0), []string{"/tree", "/tree/file"}
		writeEntry(t, source, "/tree/file", "text")
		for _, path := range paths {
			_, err := source.Inodes().SetAttributes(ctx, getFileID(t, source, path), namespace.AttributeChange{BirthTime: &birthTime, DOSAttributes: new(uint32(6))})
			require.NoError(t, err)
		}
		require.NoError(t, Move(ctx, source, "/tree", destination, "/tree", Options{}))
		for _, path := range paths {
			info, err := destination.Inodes().Stat(ctx, getFileID(t, destination, path))
			require.NoError(t, err)
			require.Equal(t, birthTime, info.BirthTime, path)
			require.EqualValues(t, 6, info.DOSAttributes, path)
		}
	})
}

func TestCopyOmitsWebDAVLocks(t *testing.T) {
	runWithTwoVolumes(t, func(t *testing.T, source, destination *vfs.Volume) {
		for _, name := range []string{namespace.WebDAVLockPrefix + "token", "user.note"} {
			require.NoError(t, source.SetExtendedAttribute(t.Context(), "/", name, []byte("value")))
		}
		require.NoError(t, Copy(t.Context(), source, "/", destination, "/", Options{Recursive: true, KeepExtendedAttributes: true}))
		attributes, err := destination.ExtendedAttributes(t.Context(), "/")
		require.NoError(t, err)
		require.Equal(t, map[string][]byte{"user.note": []byte("value")}, attributes)
	})
}

func TestRerunCopiesChangedWindowsAttributes(t *testing.T) {
	runWithTwoVolumes(t, func(t *testing.T, source, destination *vfs.Volume) {
		ctx, options := t.Context(), Options{Recursive: true, KeepExtendedAttributes: true, CheckpointDirectory: t.TempDir()}
		writeEntry(t, source, "/tree/file", "text")
		for _, change := range []namespace.AttributeChange{{DOSAttributes: new(uint32(2))}, {DOSAttributes: new(uint32(6))}, {BirthTime: new(time.Unix(1e8, 0))}} {
			expected, err := source.Inodes().SetAttributes(ctx, getFileID(t, source, "/tree/file"), change)
			require.NoError(t, err)
			require.NoError(t, Copy(ctx, source, "/tree", destination, "/tree", options))
			actual, err := destination.Inodes().Stat(ctx, getFileID(t, destination, "/tree/file"))
			require.NoError(t, err)
			require.Equal(t, []any{expected.DOSAttributes, expected.BirthTime}, []any{actual.DOSAttributes, actual.BirthTime})
		}
	})
}
