package meta_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// rotateLog leaves the file "log.1" with data, and without a later write at lostOffset that preceded its rename.
func (s *laggingShardScenario) rotateLog(data []byte, lostOffset int64) format.FileID {
	id := s.createInOtherShard(simcluster.VolumeName, "log", data)
	s.isolateReplica()
	require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("lost"), lostOffset))
	require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "log", format.RootID, "log.1", 0))
	return id
}

func (s *laggingShardScenario) readIncomplete(offset, length int) ([]byte, error) {
	volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
	require.NoError(s, err)
	var output bytes.Buffer
	err = (*vfs.Volume)(volume).CopyIncomplete(s.Context(), "/log.1", &output, int64(offset), int64(length))
	return output.Bytes(), err
}

func TestSurvivingContentsOfRotatedLogCanBeRead(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		data := clienttest.NewRandomBytes(1, 5<<20+100)
		id := s.createInOtherShard(simcluster.VolumeName, "log", data)
		s.createSnapshot(s.volume, "retains the edge block")
		s.isolateReplica()
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("lost"), int64(len(data))))
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "log", format.RootID, "log.1", 0))
		s.loseMajority()
		for _, span := range [][2]int{{0, format.MaxFileSize}, {5000, 4<<20 + 1}, {len(data) - 1, 10}, {len(data), 10}, {6 << 20, 10}, {7, 0}} {
			actual, err := s.readIncomplete(span[0], span[1])
			require.NoError(s, err, span)
			require.True(s, bytes.Equal(data[min(span[0], len(data)):min(span[0]+span[1], len(data))], actual), span)
		}
		s.requireDamaged(s.volume, "log.1")
	})
}

func TestIncompleteFileIsReadUpToItsMissingBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const size = 40*format.BlockSize + 100
	for _, lostOffset := range []int{size, 17 * format.BlockSize} {
		runWithLaggingShard(t, func(s *laggingShardScenario) {
			data := clienttest.NewRandomBytes(1, size)
			s.rotateLog(data, int64(lostOffset))
			time.Sleep(time.Minute) // Storage erases the superseded block.
			s.loseMajority()
			missingOffset := lostOffset - lostOffset%format.BlockSize
			actual, err := s.readIncomplete(0, format.MaxFileSize)
			require.ErrorIs(s, err, errcode.DataMissing)
			require.True(s, bytes.Equal(data[:missingOffset], actual), "read %d bytes", len(actual))
			actual, err = s.readIncomplete(missingOffset+format.BlockSize, format.MaxFileSize)
			require.NoError(s, err)
			require.True(s, bytes.Equal(data[min(missingOffset+format.BlockSize, size):], actual))
		})
	}
}

// A client that has a file open reads no inode. This one polls without a backoff, so its first lookups precede the repair.
func TestOpenFileIsNotReadBeforeTheRepair(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		intactID := s.createInOtherShard(simcluster.VolumeName, "intact", []byte("intact"))
		incompleteID := s.rotateLog([]byte("first"), 5)
		volumeID, pool := s.fetchVolumeID(), s.admin.Pool()
		ctx, cancel := context.WithCancel(s.Context())
		var pollers sync.WaitGroup
		var oldReadCount, refusalCount, intactRefusalCount atomic.Int64
		for _, node := range s.cluster.Meta {
			pollers.Go(func() {
				for range periodic.Ticks(ctx, 5*time.Millisecond) {
					reply, err := wire.Lookup.Call(ctx, pool, node.GetAddress(), &wire.LookupRequest{Volume: volumeID, File: incompleteID[:]})
					if reply.GetState().GetGeneration() == 1 {
						oldReadCount.Add(1)
					} else if errors.Is(err, errcode.DataMissing) && refusalCount.Add(1) == 1000 {
						cancel()
					}
					if _, err = wire.Lookup.Call(ctx, pool, node.GetAddress(), &wire.LookupRequest{Volume: volumeID, File: intactID[:]}); errcode.IsDamage(err) {
						intactRefusalCount.Add(1)
					}
				}
			})
		}
		s.loseMajority()
		cancel()
		pollers.Wait()
		require.Zero(s, oldReadCount.Load())
		require.NotZero(s, refusalCount.Load())
		require.Zero(s, intactRefusalCount.Load())
	})
}
