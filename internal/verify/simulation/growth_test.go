package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// grownShardCount is the number of shards when the faults of TestSeedsWithAddedShards begin.
const grownShardCount = 2 * shardCount

// TestSeedsWithAddedShards puts files in added shards. TestSeedsWithShardMoves creates its checked files before it
// adds any, and its moves keep them from opening.
func TestSeedsWithAddedShards(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, func(s *simulation) {
		if s.growth = new(growthWorkload); s.seed%2 == 0 {
			s.snapshots = &snapshotWorkload{}
		}
		if s.seed%3 == 0 {
			s.replicaCount = 3
		}
	})
}

// growthWorkload is read only after its client has ended.
type growthWorkload struct{ files []createdFile }

// createdFile contains its name. returnTime is on the recorder's clock.
type createdFile struct {
	name       string
	id         format.FileID
	returnTime int64
}

func (s *simulation) requestShards(ctx context.Context, count uint32) error {
	return getError(metaclient.Call(ctx, s.meta, format.ClusterGroup, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: count}))
}

func (s *simulation) addFirstShards() {
	waitUntil(s.t, recoveryTimeout, "shards are added", func(ctx context.Context) error { return s.requestShards(ctx, grownShardCount) })
	waitUntilHealthy(s.t, s.meta)
}

// startGrowth adds a shard whenever the last has opened, and creates files by the newest description of the cluster.
func (s *simulation) startGrowth() {
	creator := s.cluster.Dial("creator", nil)
	volume, err := creator.OpenVolume(s.t.Context(), simcluster.VolumeName)
	require.NoError(s.t, err)
	s.background.Go(func() {
		defer creator.Close() // The contents of a canceled creation stay until its session ends.
		ctx, cancel := context.WithTimeout(s.t.Context(), faultDuration)
		defer cancel()
		for range periodic.Ticks(ctx, 150*time.Millisecond) {
			if cluster, err := creator.RefreshCluster(ctx); err == nil {
				_ = s.requestShards(ctx, cluster.CountShards()+1) // Too few servers may be ready.
			}
			name := fmt.Sprint("created", s.recorder.GetTime())
			if info, err := volume.Create(ctx, format.RootID, name, namespace.NewInode{Data: []byte(name)}); err == nil {
				s.growth.files = append(s.growth.files, createdFile{name, info.ID, s.recorder.GetTime()})
			} else if ctx.Err() == nil {
				assert.True(s.t, isTolerated(err), "%s: %v", name, err)
			}
		}
	})
}

// checkCreatedFiles requires view to have the files whose creations returned before endTime.
func (s *simulation) checkCreatedFiles(view *client.Volume, endTime int64) {
	for _, file := range s.growth.files {
		if file.returnTime < endTime {
			requireContents(s.t, view, file.id, []byte(file.name))
		}
	}
}

func (s *simulation) finishGrowth() {
	s.checkCreatedFiles(s.volume, s.recorder.GetTime())
	lateCount := 0
	for _, file := range s.growth.files {
		if format.GetFileShard(file.id, shardCount) > grownShardCount {
			lateCount++
		}
	}
	s.t.Logf("files in shards that opened during the faults: %d of %d", lateCount, len(s.growth.files))
}
