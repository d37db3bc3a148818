package meta_test

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

type syncedWriter interface {
	io.WriterAt
	Sync() error
}

// bufferedWriter commits each write, as a mount does with O_SYNC.
type bufferedWriter struct {
	ctx  context.Context
	file *buffered.File
}

func (w bufferedWriter) Sync() error { return w.file.Sync(w.ctx) }

func (w bufferedWriter) WriteAt(data []byte, offset int64) (int, error) {
	if err := w.file.Apply(w.ctx, buffered.Origin{}, content.NewWrite(data, offset)); err != nil {
		return 0, err
	}
	return len(data), w.Sync()
}

// openDescriptor creates a file in the lagging shard, and opens it through the SDK or as a mount does.
func (s *laggingShardScenario) openDescriptor(kind, name string) (syncedWriter, format.FileID) {
	id := s.createInOtherShard(simcluster.VolumeName, name, nil)
	if kind != "SDK" {
		return bufferedWriter{s.Context(), buffered.New(vfs.NewInodes(s.volume), kind == "write-back").OpenFile(id, true)}, id
	}
	volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
	require.NoError(s, err)
	file, err := volume.OpenFile(s.Context(), name, os.O_WRONLY, 0)
	require.NoError(s, err)
	return file, id
}

func writeBlock(file io.WriterAt, index int64) error {
	_, err := file.WriteAt([]byte("data"), index*format.BlockSize)
	return err
}

func TestDescriptorFailsAfterRecoveryHasLostItsCommit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, kind := range []string{"SDK", "write-back", "write-through"} {
		t.Run(kind, func(t *testing.T) {
			runWithLaggingShard(t, func(s *laggingShardScenario) {
				written, writtenID := s.openDescriptor(kind, "written")
				synced, _ := s.openDescriptor(kind, "synced")
				intact, _ := s.openDescriptor(kind, "intact")
				require.NoError(s, writeBlock(intact, 0))
				s.isolateReplica()
				require.NoError(s, writeBlock(written, 1))
				require.NoError(s, writeBlock(synced, 1))
				s.loseMajority()
				time.Sleep(time.Minute)

				require.NoError(s, writeBlock(intact, 1))
				require.NoError(s, intact.Sync())
				require.ErrorIs(s, writeBlock(written, 2), errcode.DataMissing)
				info, err := s.volume.StatContent(s.Context(), writtenID)
				require.NoError(s, err)
				require.Zero(s, info.Size)
				require.ErrorIs(s, synced.Sync(), errcode.DataMissing)
				if file, isSDK := synced.(*blindfs.File); isSDK {
					require.ErrorIs(s, file.Close(), errcode.DataMissing)
				}
			})
		})
	}
}

func TestDescriptorFailsAfterRecoveryHasLostItsOpenTruncate(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
		require.NoError(s, err)
		for _, name := range []string{"intact", "lost"} {
			s.createInOtherShard(simcluster.VolumeName, name, []byte("old contents"))
		}
		intact, err := volume.Create(s.Context(), "intact")
		require.NoError(s, err)
		s.isolateReplica()
		lost, err := volume.Create(s.Context(), "lost")
		require.NoError(s, err)
		s.loseMajority()
		time.Sleep(time.Minute)

		require.NoError(s, writeBlock(intact, 0))
		require.NoError(s, intact.Close())
		require.ErrorIs(s, writeBlock(lost, 0), errcode.DataMissing)
		require.ErrorIs(s, lost.Close(), errcode.DataMissing)
	})
}
