package vfs_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// openDistantVolume returns a volume whose client has a session and a round-trip time of 20 ms.
func openDistantVolume(t *testing.T, cluster *simcluster.Cluster) *vfs.Volume {
	volume := openSimulatedVolume(t, cluster, "distant")
	time.Sleep(10 * time.Second) // The leaders settle.
	require.NoError(t, volume.Mkdir(t.Context(), "/first", 0o755))
	cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
	return volume
}

func runWithSimulatedVolume(t *testing.T, test func(*testing.T, *simcluster.Cluster, *vfs.Volume)) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := openSimulatedVolume(t, cluster, "near")
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		test(t, cluster, volume)
	})
}

func requireStat(t *testing.T, volume *vfs.Volume, path string) fs.FileInfo {
	info, err := volume.Stat(t.Context(), path)
	require.NoError(t, err)
	return info
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// The removal starts at each instant of the write. If both succeed, the write was second, and must have created a file.
func TestWriteByPathSurvivesConditionalRemoval(t *testing.T) {
	type writeFunc func(ctx context.Context, volume *vfs.Volume, path string, info fs.FileInfo) error
	for name, write := range map[string]writeFunc{
		"WriteFile": func(ctx context.Context, volume *vfs.Volume, path string, _ fs.FileInfo) error {
			return volume.WriteFile(ctx, path, []byte("new"), 0o644)
		},
		"WriteFileIfUnchanged": func(ctx context.Context, volume *vfs.Volume, path string, info fs.FileInfo) error {
			return volume.WriteFileIfUnchanged(ctx, path, []byte("new"), info)
		},
		"Truncate": func(ctx context.Context, volume *vfs.Volume, path string, _ fs.FileInfo) error {
			return volume.Truncate(ctx, path, 3)
		},
		"Create": func(ctx context.Context, volume *vfs.Volume, path string, _ fs.FileInfo) error {
			file, err := volume.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
			if err != nil {
				return err
			}
			return file.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, near, distant := t.Context(), openSimulatedVolume(t, cluster, "near"), openDistantVolume(t, cluster)
				removalCounts := map[bool]int{}
				for delay := time.Duration(0); delay < 120*time.Millisecond; delay += 7 * time.Millisecond {
					path := fmt.Sprint("/file", delay)
					require.NoError(t, near.WriteFile(ctx, path, []byte("original"), 0o644))
					info, err := near.Stat(ctx, path)
					require.NoError(t, err)
					result := startCall(func() error { return write(ctx, distant, path, info) })
					time.Sleep(delay)
					removalErr, writeErr := near.RemoveIfUnchanged(ctx, path, vfs.Preconditions{path: info}), <-result
					removalCounts[removalErr == nil]++
					switch {
					case removalErr != nil:
						require.ErrorIs(t, removalErr, errcode.Conflict)
						require.NoError(t, writeErr)
					case name == "WriteFileIfUnchanged":
						require.ErrorIs(t, writeErr, errcode.Conflict, path)
					case name == "Truncate":
						require.ErrorIs(t, writeErr, fs.ErrNotExist, path)
					default:
						require.NoError(t, writeErr)
						require.NoError(t, discardResult(near.Stat(ctx, path)))
					}
				}
				require.Len(t, removalCounts, 2, "both orders must occur")
			})
		})
	}
}

func TestWriteByPathAfterConditionalRename(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.WriteFile(ctx, "/old", []byte("original"), 0o644))
	info, err := volume.Stat(ctx, "/old")
	require.NoError(t, err)
	require.NoError(t, volume.RenameIfUnchanged(ctx, "/old", "/new", vfs.Preconditions{"/old": info}))
	require.NoError(t, volume.WriteFileIfUnchanged(ctx, "/new", []byte("second"), info))
	require.NoError(t, volume.Truncate(ctx, "/new", 3))
	contents, err := volume.ReadFile(ctx, "/new")
	require.NoError(t, err)
	require.Equal(t, "sec", string(contents))
}

func TestRemoveAllSparesDirectoryMovedOutOfTree(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, near, distant := t.Context(), openSimulatedVolume(t, cluster, "near"), openDistantVolume(t, cluster)
		var savedCount int
		for delay := time.Duration(0); delay < 160*time.Millisecond; delay += 7 * time.Millisecond {
			root, kept := fmt.Sprint("/old", delay), fmt.Sprint("/kept", delay)
			require.NoError(t, near.MkdirAll(ctx, root+"/case/letters", 0o755))
			require.NoError(t, near.WriteFile(ctx, root+"/case/letters/file", nil, 0o644))
			result := startCall(func() error { return distant.RemoveAll(ctx, root) })
			time.Sleep(delay)
			isSaved := near.Rename(ctx, root+"/case", kept) == nil && discardResult(near.Stat(ctx, kept+"/letters/file")) == nil
			require.NoError(t, <-result)
			require.ErrorIs(t, discardResult(near.Stat(ctx, root)), fs.ErrNotExist)
			if isSaved {
				savedCount++
				require.NoError(t, discardResult(near.Stat(ctx, kept+"/letters/file")))
			}
		}
		require.Greater(t, savedCount, 10)
	})
}

func TestRemoveAllSparesMovedDirectoryFarAboveItsPosition(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, near, distant := t.Context(), openSimulatedVolume(t, cluster, "near"), openDistantVolume(t, cluster)
		const fileCount = 300
		deepPath := strings.Repeat("/d", 70)
		require.NoError(t, near.MkdirAll(ctx, "/old/case"+deepPath, 0o755))
		for index := range fileCount {
			require.NoError(t, near.WriteFile(ctx, fmt.Sprint("/old/case", deepPath, "/", index), nil, 0o644))
		}
		countFiles := func(root string) int {
			entries, err := near.ReadDir(ctx, root+deepPath)
			require.NoError(t, err)
			return len(entries)
		}
		result := startCall(func() error { return distant.RemoveAll(ctx, "/old") })
		for countFiles("/old/case") == fileCount {
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(t, near.Rename(ctx, "/old/case", "/kept"))
		savedCount := countFiles("/kept")
		require.Positive(t, savedCount)
		require.NoError(t, <-result)
		require.ErrorIs(t, discardResult(near.Stat(ctx, "/old")), fs.ErrNotExist)
		require.Equal(t, savedCount, countFiles("/kept"))
	})
}

func TestRemoveAllOfTreeDeeperThanConditionLimit(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volume, path := t.Context(), openSimulatedVolume(t, cluster, "near"), strings.Repeat("/d", 70)
		require.NoError(t, volume.MkdirAll(ctx, path, 0o755))
		require.NoError(t, volume.WriteFile(ctx, path+"/file", nil, 0o644))
		require.NoError(t, volume.RemoveAll(ctx, "/d"))
		require.ErrorIs(t, discardResult(volume.Stat(ctx, "/d")), fs.ErrNotExist)
	})
}

func TestConditionalRemovalSparesFileOfSwappedDirectory(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, near, distant := t.Context(), openSimulatedVolume(t, cluster, "near"), openDistantVolume(t, cluster)
		removalCounts := map[bool]int{}
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 11 * time.Millisecond {
			current, staged := fmt.Sprint("/current", delay), fmt.Sprint("/staged", delay)
			for _, directory := range []string{current, staged} {
				require.NoError(t, near.Mkdir(ctx, directory, 0o755))
				require.NoError(t, near.WriteFile(ctx, directory+"/report", nil, 0o644))
			}
			expected := vfs.Preconditions{current + "/report": requireStat(t, near, current+"/report")}
			result := startCall(func() error { return distant.RemoveIfUnchanged(ctx, current+"/report", expected) })
			time.Sleep(delay)
			require.NoError(t, near.Rename(ctx, current, current+".old"))
			require.NoError(t, near.Rename(ctx, staged, current))
			isRemoved := discardResult(near.Stat(ctx, current+".old/report")) != nil
			removalCounts[isRemoved]++
			if err := <-result; isRemoved {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errcode.Conflict, current)
			}
			requireStat(t, near, current+"/report")
		}
		require.Len(t, removalCounts, 2, "both orders must occur")
	})
}

// changingReader calls change before it reports the end of its data.
type changingReader struct{ change func() }

func (r changingReader) Read([]byte) (int, error) {
	r.change()
	return 0, io.EOF
}

func TestPutUsesPathAndModeAtTheEndOfTheUpload(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		putDuring := func(path string, change func()) {
			_, err := volume.Put(ctx, path, io.MultiReader(strings.NewReader("new"), changingReader{change}), vfs.PutOptions{})
			require.NoError(t, err)
			require.EqualValues(t, len("new"), requireStat(t, volume, path).Size())
		}
		require.NoError(t, volume.Mkdir(ctx, "/current", 0o755))
		require.NoError(t, volume.WriteFile(ctx, "/current/old", []byte("archived"), 0o644))
		for _, name := range []string{"/old", "/missing"} {
			putDuring("/current"+name, func() {
				require.NoError(t, volume.Rename(ctx, "/current", name))
				require.NoError(t, volume.Mkdir(ctx, "/current", 0o755))
			})
		}
		require.EqualValues(t, len("archived"), requireStat(t, volume, "/old/old").Size())
		require.ErrorIs(t, discardResult(volume.Stat(ctx, "/missing/missing")), fs.ErrNotExist)

		putDuring("/secret", func() { require.NoError(t, volume.WriteFile(ctx, "/secret", nil, 0o640)) })
		require.Equal(t, fs.FileMode(0o640), requireStat(t, volume, "/secret").Mode())
		putDuring("/secret", func() { require.NoError(t, volume.Chmod(ctx, "/secret", 0o600)) })
		require.Equal(t, fs.FileMode(0o600), requireStat(t, volume, "/secret").Mode())
	})
}
