package vfs_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRestoreSeparatesFilesThatWereLinkedLater(t *testing.T) {
	// Each case links the other paths to the file of the first, as a deduplication tool does.
	for name, paths := range map[string][]string{
		"single link":  {"/case/public", "/case/single"},
		"two groups":   {"/case/public", "/case/first", "/case/second"},
		"outside name": {"/outside", "/case/first"},
		"both outside": {"/outside", "/case/first", "/case/second"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
				ctx, modes := t.Context(), map[string]fs.FileMode{"/outside": 0o664, "/case/public": 0o644, "/case/single": 0o600, "/case/first": 0o640}
				require.NoError(t, volume.Mkdir(ctx, "/case", 0o755))
				for path, mode := range modes {
					require.NoError(t, volume.WriteFile(ctx, path, []byte("equal"), mode))
				}
				require.NoError(t, volume.Link(ctx, "/case/first", "/case/second"))
				require.NoError(t, volume.Link(ctx, "/case/public", "/case/public2"))
				snapshot := createSnapshot(t, volume)
				for _, path := range paths[1:] {
					require.NoError(t, volume.Remove(ctx, path))
					require.NoError(t, volume.Link(ctx, paths[0], path))
				}
				require.NoError(t, volume.Restore(ctx, snapshot, "/case", "/case"))
				for path, mode := range modes {
					require.Equal(t, mode, requireStat(t, volume, path).Mode(), path)
				}
				first := requireStat(t, volume, "/case/first")
				require.True(t, vfs.SameFile(first, requireStat(t, volume, "/case/second")))

				require.NoError(t, volume.Restore(ctx, snapshot, "/case", "/case"))
				require.True(t, vfs.SameFile(first, requireStat(t, volume, "/case/first")), "a rerun must keep a finished copy")
			})
		})
	}
}

func TestRestoreKeepsHolesOfSmallFile(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx, expected := t.Context(), append([]byte("start"), make([]byte, 500_000)...)
		require.NoError(t, volume.WriteFile(ctx, "/sparse", []byte("start"), 0o644))
		require.NoError(t, volume.Truncate(ctx, "/sparse", int64(len(expected))))
		require.NoError(t, volume.Restore(ctx, createSnapshot(t, volume), "/sparse", "/copy"))
		actual, err := volume.ReadFile(ctx, "/copy")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.Less(t, requireStat(t, volume, "/copy").Sys().(*vfs.Attributes).StoredBlockCount, uint64(5))
	})
}

func TestRestoreSparesDirectoryMovedOutOfTree(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, near, distant := t.Context(), openSimulatedVolume(t, cluster, "near"), openDistantVolume(t, cluster)
		require.NoError(t, near.MkdirAll(ctx, "/source/case", 0o755))
		require.NoError(t, near.WriteFile(ctx, "/source/case/file", []byte("old"), 0o644))
		snapshot, savedCount := createSnapshot(t, distant), 0
		for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 30 * time.Millisecond {
			root, kept := fmt.Sprint("/target", delay), fmt.Sprint("/kept", delay)
			require.NoError(t, near.MkdirAll(ctx, root+"/case", 0o755))
			require.NoError(t, near.WriteFile(ctx, root+"/case/file", []byte("new"), 0o644))
			original := requireStat(t, near, root+"/case/file")
			result := startCall(func() error { return distant.Restore(ctx, snapshot, "/source", root) })
			time.Sleep(delay)
			require.NoError(t, near.Rename(ctx, root+"/case", kept))
			isSaved := vfs.SameFile(original, requireStat(t, near, kept+"/file"))
			if err := <-result; err != nil {
				require.ErrorIs(t, err, errcode.Conflict)
			}
			if isSaved {
				savedCount++
				require.True(t, vfs.SameFile(original, requireStat(t, near, kept+"/file")), kept)
			}
		}
		require.Greater(t, savedCount, 5)
	})
}

func TestLargestFileIsRestoredAndUploaded(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		_, err := volume.Put(ctx, "/largest", &clienttest.SparseReader{HoleSize: format.MaxFileSize - 3, Reader: bytes.NewReader([]byte("end"))}, vfs.PutOptions{})
		require.NoError(t, err)
		require.NoError(t, volume.Restore(ctx, createSnapshot(t, volume), "/largest", "/copy"))
		require.EqualValues(t, format.MaxFileSize, requireStat(t, volume, "/copy").Size())
		file, err := volume.Open(ctx, "/copy")
		require.NoError(t, err)
		defer file.Close()
		actual := make([]byte, 3)
		_, err = file.ReadAt(actual, format.MaxFileSize-3)
		require.NoError(t, err)
		require.Equal(t, "end", string(actual))
	})
}
