package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	deletedFileCount = 6
	// flappingDeletionTimeout covers three grace periods of 11 s, their elections and the calls. A takeover can end
	// the first period early, and the new leader's crash the second.
	flappingDeletionTimeout = 50 * time.Second
)

// There are several volumes, because the shard of a volume's tree is random.
var deletionVolumeNames = []string{"deletion1", "deletion2"}

func (s *simulation) createDeletionVolumes() {
	creator := s.cluster.Dial("creator", nil)
	for _, name := range deletionVolumeNames {
		require.NoError(s.t, creator.CreateVolume(s.t.Context(), name))
		volume, err := creator.OpenVolume(s.t.Context(), name)
		require.NoError(s.t, err)
		for index := range deletedFileCount {
			createFile(s.t, volume, fmt.Sprint(index), []byte(name))
		}
	}
}

func (s *simulation) emptyDeletionVolumeTrashes() {
	purger := s.cluster.Dial("purger", nil)
	for _, name := range deletionVolumeNames {
		volume, err := purger.OpenVolume(s.t.Context(), name)
		require.NoError(s.t, err)
		if err := volume.EmptyTrash(s.t.Context()); err != nil {
			require.ErrorIs(s.t, err, errcode.UnsupportedVersion)
		}
	}
}

// checkDeletionFreesQuota deletes the files of a volume, and requires that its usage is 0 within minLastingDuration.
// If isLeaderFlapping, a metadata server keeps failing and returning, and the limit for the usage, but not for the deletions, is
// flappingDeletionTimeout. The caller ends no fault until it returns.
func (s *simulation) checkDeletionFreesQuota(volumeName string, isLeaderFlapping bool) {
	timeout := minLastingDuration
	if isLeaderFlapping {
		timeout = flappingDeletionTimeout
	}
	usageCtx, cancelUsage := context.WithTimeout(s.t.Context(), timeout)
	defer cancelUsage()
	ctx, cancel := context.WithTimeout(usageCtx, minLastingDuration)
	defer cancel()
	deleter, err := client.Dial(ctx, s.cluster.NewClientConfig("deleter of "+volumeName))
	if !assert.NoError(s.t, err) {
		return
	}
	defer deleter.Close()
	volume, err := deleter.OpenVolume(ctx, volumeName)
	if !assert.NoError(s.t, err) {
		return
	}
	for index := range deletedFileCount {
		assert.NoError(s.t, volume.Unlink(ctx, format.RootID, fmt.Sprint(index)))
	}
	record, err := metaclient.Call(ctx, s.meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: volumeName})
	if !assert.NoError(s.t, err) {
		return
	}
	var lastQuota *wire.Quota
	for range periodic.Ticks(usageCtx, time.Second) {
		var quota *wire.Quota
		if quota, err = metaclient.Call(usageCtx, s.meta, format.ClusterGroup, wire.GetQuota, &wire.Quota{Volume: record.Id}); err == nil {
			if lastQuota = quota; quota.UsedBlocks == 0 {
				return
			}
		}
	}
	s.t.Errorf("the emptied volume %s has the usage {%v} after %v, expected 0 blocks; last error: %v", volumeName, lastQuota, timeout, err)
}
