package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestAppendSurvivesConditionalRemovalAfterOpen(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		ctx := t.Context()
		volume, err := vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, "/log", []byte("old"), 0o644))
		original, err := volume.Stat(ctx, "/log")
		require.NoError(t, err)
		attemptCount := 0
		require.NoError(t, location{volume: volume, path: "/log"}.mutateFile(ctx, func(file *vfs.File) error {
			if attemptCount++; attemptCount == 1 {
				require.NoError(t, volume.RemoveIfUnchanged(ctx, "/log", vfs.Preconditions{"/log": original}))
			}
			_, err := file.Append([]byte("record"))
			return err
		}))
		contents, err := volume.ReadFile(ctx, "/log")
		require.NoError(t, err)
		require.Equal(t, "record", string(contents))
	})
}

func TestFailedMutationReportsCreatedFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		writeBeyondLimit := func(path string) error {
			return location{volume: volume, path: path}.mutateFile(ctx, func(file *vfs.File) error {
				_, err := file.WriteAt([]byte("record"), format.MaxFileSize)
				return err
			})
		}
		require.NoError(t, volume.Symlink(ctx, "target", "/dangling"))
		for _, path := range []string{"/log", "/dangling"} {
			err := writeBeyondLimit(path)
			require.ErrorIs(t, err, errcode.TooLarge)
			require.Equal(t, exitOutcomeUnknown, getExitCode(err))
			require.ErrorContains(t, err, path+" was created")
			require.Equal(t, exitUsage, getExitCode(writeBeyondLimit(path)), "%s exists, so the failure has no effect", path)
		}
		require.Equal(t, exitNotFound, getExitCode(writeBeyondLimit("/absent/log")))
	})
}
