package main

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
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
		require.NoError(t, location{volume: volume, path: "/log"}.mutateFile(ctx, func(file *blindfs.File) error {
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
		require.Error(t, location{volume: volume, path: "/log"}.mutateFile(t.Context(), func(file *blindfs.File) error {
			_, err := file.WriteAt([]byte("record"), 1<<60) // This exceeds the largest size.
			return err
		}))
		_, err = volume.Stat(t.Context(), "/log")
		knownbug.ExpectFailure(t, "doc6", func(t require.TestingT) { require.ErrorIs(t, err, fs.ErrNotExist) })
	})
}
