package metrics

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
)

const (
	// statusTimeout lies between the time that the leader waits for a node and the default scrape timeout.
	statusTimeout = timing.FailoverTimeout
	// statusInterval is the least time between two queries of all nodes, however often a server is scraped.
	statusInterval = 2 * time.Second
)

// NewMetaCollector returns the metrics of a metadata server. While the server leads the cluster
// group, they include those of the whole cluster.
func NewMetaCollector(server *meta.Server) prometheus.Collector {
	cache, volumes := &statusCache{server: server}, &volumeCache{server: server}
	return collectorFunc(func(w writer) {
		w.writeRequests(server.GetRPCServer())
		w.writeRaft(server.GetConsensusStatus())
		if status := cache.getStatus(); status != nil {
			w.writeCluster(status)
			volumes.writeMetrics(w)
			w.writeMirror(server)
		}
	})
}

type statusCache struct {
	server *meta.Server

	mutex     sync.Mutex
	status    *wire.ClusterStatus
	queryTime time.Time
}

// getStatus returns nil unless the server leads the cluster group and has a quorum.
func (c *statusCache) getStatus() *wire.ClusterStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.queryTime) >= statusInterval {
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		defer cancel()
		c.status, _ = c.server.GetClusterStatus(ctx) // An alert rule watches for the absence of the metrics.
		c.queryTime = time.Now()
	}
	return c.status
}

func (w writer) writeRaft(status *wire.ConsensusStatus) {
	for index, group := range status.Groups {
		if group.Absent {
			continue
		}
		w := w.withLabels(prometheus.Labels{"group": strconv.Itoa(index)})
		w.writeFlag("raft_leader", group.Leader == status.Name, "Whether this server leads the group. Group 0 is the cluster group, and the others are shards.")
		w.writeFlag("raft_voter", group.Voter, "Whether this server votes.")
		w.writeFlag("raft_caught_up", group.CaughtUp, "Whether this server has applied what the leader had committed a second ago.")
		w.writeGauge("raft_term", float64(group.Term), "The current term.")
		w.writeGauge("raft_commit_index", float64(group.CommitIndex), "The index of the last entry known to be committed.")
		w.writeGauge("raft_applied_index", float64(group.AppliedIndex), "The index of the last applied entry.")
	}
}

func (w writer) writeCluster(status *wire.ClusterStatus) {
	w.writeFlag("cluster_healthy", status.Healthy, "Whether every node is up, caught up and not full.")
	w.writeGauge("cluster_under_replicated_fragments", float64(status.UnderReplicatedFragments), "Fragments with fewer than three copies: the repair backlog.")
	w.writeGauge("cluster_moving_groups", float64(status.MovingGroups), "Placement groups that are being copied to other servers.")
	w.writeGauge("cluster_sessions", float64(status.SessionCount), "Client sessions.")
	w.writeGauge("cluster_volumes", float64(status.VolumeCount), "Volumes.")
	w.writeGauge("cluster_snapshots", float64(status.SnapshotCount), "Snapshots of all volumes.")
	w.writeGauge("cluster_snapshot_bytes", float64(status.SnapshotBlocks*format.BlockSize), "File data that only snapshots retain.")
	for _, node := range status.Nodes {
		if isDrained := node.Draining && node.GroupCount == 0; isDrained {
			continue
		}
		w := w.withLabels(prometheus.Labels{"node": node.Name, "role": node.Role})
		w.writeFlag("cluster_node_up", node.Up, "Whether the node answers the leader. Drained nodes are left out.")
		w.writeFlag("cluster_node_caught_up", node.CaughtUp, "Whether the node has everything that it should hold.")
	}
}

// NewStorageCollector returns the metrics of a storage server.
func NewStorageCollector(server *storage.Server) prometheus.Collector {
	return collectorFunc(func(w writer) {
		w.writeRequests(server.GetRPCServer())
		usage, stats := server.GetUsage(), server.GetStoreStats()
		w.writeGauge("storage_capacity_bytes", float64(usage.CapacityBytes), "The space that the server may use.")
		w.writeGauge("storage_disk_bytes", float64(usage.DiskBytes), "The size of the server's files.")
		w.writeGauge("storage_stored_bytes", float64(usage.StoredBytes), "Sealed blocks that are not known to be garbage.")
		w.writeGauge("storage_garbage_bytes", float64(usage.GarbageBytes), "Unreferenced blocks that still occupy the disk: the garbage backlog.")
		w.writeCounter("storage_put_bytes_total", uint64(stats.PutBytes), "Bytes that puts and repairs have written to the log.")
		w.writeCounter("storage_compaction_bytes_total", uint64(stats.MovedBytes), "Bytes that compaction has copied.")
		w.writeGauge("storage_fragments", float64(stats.FragmentCount), "Stored fragments.")
		w.writeGauge("storage_unconfirmed_fragments", float64(stats.UnconfirmedCount), "Fragments whose commit the server has not seen yet.")
		w.writeGauge("storage_damaged_fragments", float64(stats.DamagedCount), "Fragments that failed a checksum or authentication and await repair.")
		for _, drive := range server.ListDrives() {
			w := w.withLabels(prometheus.Labels{"directory": drive.Directory})
			w.writeFlag("storage_drive_up", drive.Problem == "", "Whether the drive is in use.")
			w.writeGauge("storage_drive_groups", float64(drive.GroupCount), "Placement groups whose puts go to the drive.")
			w.writeGauge("storage_drive_capacity_bytes", float64(drive.CapacityBytes), "The space that the server may use on the drive.")
			w.writeGauge("storage_drive_disk_bytes", float64(drive.DiskBytes), "The size of the server's files on the drive.")
		}
		w.writeCounter("storage_listed_groups_total", server.GetListedGroupCount(), "Comparisons of a placement group with the maps that digests did not settle.")
	})
}

// NewProcessCollector returns a server's version, and the expiry time of its current certificate.
func NewProcessCollector(version string, getExpiry func() time.Time) prometheus.Collector {
	return collectorFunc(func(w writer) {
		w.withLabels(prometheus.Labels{"version": version}).writeGauge("build_info", 1, "The version of the binary, in a label.")
		w.writeGauge("certificate_expiry_timestamp_seconds", float64(getExpiry().Unix()), "The time at which the server's certificate expires.")
	})
}
