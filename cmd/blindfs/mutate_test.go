package main

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestAppendSurvivesConditionalRemovalAfterOpen(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		ctx := t.Context()
		volume, err := (*blindfs.Client)(sdkclient.New(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, "/log", []byte("old"), 0o644))
		original, err := volume.Stat(ctx, "/log")
		require.NoError(t, err)
		attemptCount := 0
		require.NoError(t, location{volume: volume, path: "/log"}.mutateFile(ctx, 0, func(file *blindfs.File) error {
			if attemptCount++; attemptCount == 1 {
				require.NoError(t, volume.RemoveIfUnchanged(ctx, "/log", blindfs.Preconditions{"/log": original}))
			}
			_, err := file.Append([]byte("record"))
			return err
		}))
		contents, err := volume.ReadFile(ctx, "/log")
		require.NoError(t, err)
		require.Equal(t, "record", string(contents))
	})
}

func TestFailedMutationCreatesNoFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := (*blindfs.Client)(sdkclient.New(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(t.Context(), "")
		require.NoError(t, err)
		require.Error(t, location{volume: volume, path: "/log"}.mutateFile(t.Context(), 1<<60+6, func(file *blindfs.File) error {
			_, err := file.WriteAt([]byte("record"), 1<<60) // This exceeds the largest size.
			return err
		}))
		_, err = volume.Stat(t.Context(), "/log")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

// A reset makes a client repeat its link, which must not count as another client's creation.
func TestConcurrentCreatorsAppendOnce(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volumes := t.Context(), make([]*blindfs.Volume, 4)
		for index := range volumes {
			host := fmt.Sprint("client", index)
			var err error
			volumes[index], err = (*blindfs.Client)(sdkclient.New(cluster.Dial(host, nil), simcluster.VolumeName)).Volume(ctx, "")
			require.NoError(t, err)
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond, ResetRate: 0.02})
		}
		for fileIndex := range 40 {
			path, offsets := fmt.Sprint("/log", fileIndex), make([]int64, len(volumes))
			var appenders errgroup.Group
			for index, volume := range volumes {
				appenders.Go(func() error {
					return location{volume: volume, path: path}.mutateFile(ctx, 0, func(file *blindfs.File) (err error) {
						offsets[index], err = file.Append([]byte{byte(index)})
						return err
					})
				})
			}
			require.NoError(t, appenders.Wait())
			contents, err := volumes[0].ReadFile(ctx, path)
			require.NoError(t, err)
			require.Len(t, contents, len(volumes))
			for index, offset := range offsets {
				require.EqualValues(t, index, contents[offset])
			}
		}
	})
}

func TestCreationOutlivesItsSession(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := (*blindfs.Client)(sdkclient.New(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(t.Context(), "")
		require.NoError(t, err)
		attemptCount := 0
		require.NoError(t, location{volume: volume, path: "/log"}.mutateFile(t.Context(), 0, func(file *blindfs.File) error {
			_, err := file.Append([]byte("record"))
			if attemptCount++; attemptCount == 1 {
				cluster.Net.Isolate("client")
				time.Sleep(2 * time.Minute)
				cluster.Net.Heal()
			}
			return err
		}))
		contents, err := volume.ReadFile(t.Context(), "/log")
		require.NoError(t, err)
		require.Equal(t, "record", string(contents))
	})
}

func TestCreationUnderQuota(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, dialed := t.Context(), cluster.Dial("client", nil)
		volume, err := (*blindfs.Client)(sdkclient.New(dialed, simcluster.VolumeName)).Volume(ctx, "")
		require.NoError(t, err)
		keys, err := dialed.OpenKeyring(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		_, err = metaclient.Call(ctx, dialed.Meta(), format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: keys.VolumeID(), LimitBlocks: 1000})
		require.NoError(t, err)
		time.Sleep(10 * time.Second) // The shards learn the limit.
		cluster.Net.SetHostFaults("client", simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		writeByte := func(path string, offset int64) error {
			return location{volume: volume, path: path}.mutateFile(ctx, offset+1, func(file *blindfs.File) error {
				_, err := file.WriteAt([]byte{1}, offset)
				return err
			})
		}

		require.ErrorIs(t, writeByte("/refused", 1000*format.BlockSize), blindfs.ErrNoSpace)
		_, err = volume.Stat(ctx, "/refused")
		require.ErrorIs(t, err, fs.ErrNotExist)

		var writers errgroup.Group
		for index := range int64(8) {
			writers.Go(func() error { return writeByte("/shared", index*100*format.BlockSize) })
		}
		require.NoError(t, writers.Wait())

		require.ErrorIs(t, location{volume: volume, path: "/failed"}.mutateFile(ctx, 1, func(file *blindfs.File) error {
			for _, server := range cluster.Storage {
				cluster.Net.Isolate(server.Name)
			}
			return file.Truncate(1)
		}), blindfs.ErrUnavailable)
		_, err = volume.Stat(ctx, "/failed")
		knownbug.ExpectFailure(t, "doc6", func(t require.TestingT) { require.ErrorIs(t, err, fs.ErrNotExist) })
	})
}
