package metrics

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

const (
	// summaryInterval is the least time between two reads of all quotas and backup times.
	summaryInterval = time.Minute
	// maxVolumeSeries bounds the volumes of one metric. They appear by ID, because /metrics has no authentication.
	maxVolumeSeries = 20
)

// volumeCache has the metrics whose cost grows with the number of volumes.
type volumeCache struct {
	server *meta.Server

	mutex sync.Mutex
	// summary is nil after a failure.
	summary     *cluster.VolumeSummary
	quotaRatios map[uint64]float64
	queryTime   time.Time
}

func (c *volumeCache) writeMetrics(w writer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.queryTime) >= summaryInterval {
		c.refreshSummary()
	}
	if c.summary == nil {
		return
	}
	w.writeGauge("cluster_snapshot_delay_seconds", c.summary.ScheduleDelay.Seconds(), "The longest time for which a scheduled snapshot has been due.")
	w.writeGauge("cluster_snapshot_stalled_volumes", float64(c.summary.StalledVolumeCount), "Volumes whose schedules have stopped at the limit of snapshots.")
	w.writeGauge("cluster_backed_up_volumes", float64(len(c.summary.BackupTimes)), "Volumes and groups with a completed backup.")
	w.writeGauge("cluster_people_backup_timestamp_seconds", float64(c.summary.PeopleBackupTime), "The time of the newest backup of people, or 0.")
	w.writeGauge("cluster_quota_volumes", float64(len(c.quotaRatios)), "Volumes with a quota.")
	for _, volume := range listFirstVolumes(c.summary.BackupTimes, 1) {
		labelVolume(w, volume).writeGauge("volume_backup_timestamp_seconds", float64(c.summary.BackupTimes[volume]), "The instant that the newest backup holds, for the 20 oldest.")
	}
	for _, volume := range listFirstVolumes(c.quotaRatios, -1) {
		labelVolume(w, volume).writeGauge("volume_quota_used_ratio", c.quotaRatios[volume], "The used part of the quota, for the 20 fullest.")
	}
}

func (c *volumeCache) refreshSummary() {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	summary, usedBlocks, _ := c.server.SummarizeVolumes(ctx) // A failure leaves the metrics absent.
	c.summary, c.quotaRatios, c.queryTime = summary, map[uint64]float64{}, time.Now()
	for volume, blockCount := range usedBlocks {
		c.quotaRatios[volume] = float64(blockCount) / float64(summary.LimitBlocks[volume])
	}
}

// listFirstVolumes returns the volumes with the lowest values for the direction 1, and with the highest for -1.
func listFirstVolumes[Value cmp.Ordered](values map[uint64]Value, direction int) []uint64 {
	volumes := slices.SortedFunc(maps.Keys(values), func(a, b uint64) int { return cmp.Or(direction*cmp.Compare(values[a], values[b]), cmp.Compare(a, b)) })
	return volumes[:min(len(volumes), maxVolumeSeries)]
}

func labelVolume(w writer, volume uint64) writer {
	return w.withLabels(prometheus.Labels{"volume_id": fmt.Sprintf("%016x", volume)})
}
