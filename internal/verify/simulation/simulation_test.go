package simulation

import (
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount  = flag.Uint64("seeds", 16, "the number of seeds of TestSeeds")
	serverLogs = flag.Bool("server-logs", false, "print the logs of servers and clients")
)

const (
	faultDuration       = 12 * time.Second
	maxStorageCount     = 6
	shardCount          = 2
	placementGroupCount = 4
)

var baseNetwork = simnet.Faults{MinDelay: 200 * time.Microsecond, MaxDelay: 2 * time.Millisecond}

func TestSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, func(*simulation) {})
}

func runSeeds(t *testing.T, configure func(*simulation)) { runSeedCount(t, *seedCount, configure) }

func runSeedCount(t *testing.T, count uint64, configure func(*simulation)) {
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &simulation{seed: seed}
			configure(s)
			defer func() {
				if t.Failed() {
					t.Logf("faults:\n%sreplay: go test ./internal/verify/simulation -run %s -first-seed %d -seeds 1 -count 20 -failfast -server-logs", s.events.String(), t.Name(), seed)
				}
			}()
			synctest.Test(t, s.run)
			s.checkHistories(t) // Outside the bubble, where the checker's timeout is real.
		})
	}
}

// simulation is the run of one seed.
type simulation struct {
	seed       uint64
	t          *testing.T
	startTime  time.Time
	events     strings.Builder
	cluster    *simcluster.Cluster
	syncDelay  time.Duration
	driveCount int
	// pool and meta belong to a host that no partition affects.
	pool       *rpc.Pool
	meta       *metaclient.Client
	background sync.WaitGroup
	workload
	// snapshots is nil in a run without snapshots.
	snapshots *snapshotWorkload
	// catchUp is nil in a run that does not begin with a long outage of a metadata server.
	catchUp *catchUpObserver
	// leases is nil in a run without read leases.
	leases *leaseWorkload
	// growth is nil in a run without files in added shards.
	growth *growthWorkload
	// lasting is nil in a run whose faults may end quorums.
	lasting *lastingWorkload
	// replicaCount is 0 in a run without shard moves, and otherwise the fewest replicas that a shard ever has.
	replicaCount int
	// extraFaults are among the faults of every seed.
	extraFaults []fault
}

func (s *simulation) run(t *testing.T) {
	s.t, s.startTime = t, time.Now()
	s.startCluster()
	if s.lasting != nil {
		s.runWithLastingFaults()
		return
	}
	if s.growth != nil {
		s.addFirstShards()
	}
	s.startWorkload()
	s.startFragmenters()
	if s.snapshots != nil {
		s.startSnapshots()
	}
	if s.catchUp != nil {
		s.injectMetaOutage()
	}
	if s.replicaCount != 0 {
		s.background.Go(s.requestMoves)
	}
	if s.growth != nil {
		s.startGrowth()
	}
	s.injectFaults()
	s.logEvent("heal")
	s.background.Wait()
	s.checkHealth()
	s.finishWorkload()
	s.cluster.RequireEqualReplicas(s.pool, s.syncDelay, recoveryTimeout)
	if s.snapshots != nil {
		s.finishSnapshots()
	}
	if s.leases != nil {
		s.removeCounters()
	}
	if s.growth != nil {
		s.finishGrowth()
	}
	s.checkNoOrphans()
}

// startCluster shortens the timeouts and shrinks the logs, so that sessions expire, groups move, feeds
// are trimmed, segments are compacted and snapshots are sent within one run.
func (s *simulation) startCluster() {
	random := s.newRandom("cluster")
	logRetentionBytes := choose(random, []int{4 << 10, 1 << 20})
	feedRetention := choose(random, []time.Duration{2 * time.Second, time.Minute})
	evictionDelay := choose(random, []time.Duration{time.Second, time.Minute})
	deletionDelay := choose(random, []time.Duration{time.Millisecond, time.Second})
	relayUsers := choose(random, []string{"nobody", "combiners", "all clients"})
	// A lagging metadata server catches up from the log archive, or without one from a snapshot.
	logArchiveBytes := choose(s.newRandom("log archive"), []int64{-1, 1 << 30})
	options := simcluster.Options{
		Seed: s.seed, MetaCount: choose(random, []int{3, 3, 5}), StorageCount: choose(random, []int{3, 4, 4}),
		Observe: newObserver(s.t).observeRequest, AreClientsDistant: relayUsers == "all clients",
		ConfigureMeta: func(config *meta.Config) {
			config.ShardCount, config.ReplicaCount, config.PlacementGroupCount = shardCount, uint32(s.replicaCount), placementGroupCount
			config.MemoryBytes, config.LogSegmentBytes, config.LogRetentionBytes = 1<<20, 32<<10, logRetentionBytes
			config.LogArchiveBytes, config.DisableRelay = logArchiveBytes, relayUsers == "nobody"
			config.FeedRetention, config.UnlinkGracePeriod = feedRetention, time.Second
			config.Cluster.SessionTimeout, config.Cluster.DownTimeout, config.Cluster.EvictionDelay = 3*time.Second, 1500*time.Millisecond, evictionDelay
		},
		ConfigureStorage: func(config *storage.Config) {
			config.CacheBytes, config.SegmentSize, config.MaxGarbageAge = 1<<20, 256<<10, 2*time.Second
			config.DeletionDelay, config.OrphanAge, config.MaintenanceInterval = deletionDelay, 200*time.Millisecond, 500*time.Millisecond
		},
	}
	if s.snapshots != nil {
		options.Observe = delayCuts(options.Observe)
	}
	if s.catchUp != nil {
		logRetentionBytes, logArchiveBytes, options.Observe = 4<<10, 1<<30, s.catchUp.wrapObserver(options.Observe)
	}
	if s.replicaCount != 0 {
		options.MetaCount = s.replicaCount + s.newRandom("servers").IntN(3)
	}
	if s.lasting != nil {
		options.ConfigureMeta = useDefaultTimeouts(options.ConfigureMeta)
	}
	if *serverLogs {
		options.Logger = slog.New(slog.NewTextHandler(s.t.Output(), nil))
	}
	s.syncDelay = choose(random, []time.Duration{time.Millisecond, 10 * time.Millisecond})
	s.logEvent("%d metadata and %d storage servers, log retention %d bytes, log archive %d bytes, feed retention %v, eviction delay %v, deletion delay %v, sync delay %v, relay for %s",
		options.MetaCount, options.StorageCount, logRetentionBytes, logArchiveBytes, feedRetention, evictionDelay, deletionDelay, s.syncDelay, relayUsers)
	s.driveCount = 1 + s.newRandom("drives").IntN(3)
	options.DriveCount = s.driveCount
	s.logEvent("%d drives per storage server", s.driveCount)
	s.cluster = simcluster.Start(s.t, options)
	s.cluster.Net.SetFaults(baseNetwork)
	for _, node := range s.cluster.GetNodes() {
		node.SetSyncDelay(s.syncDelay)
	}
	s.pool = rpc.NewPool(s.cluster.NewClientConfig("monitor").Network)
	s.pool.SetClusterID(s.cluster.ID)
	s.meta = metaclient.New(s.pool, s.cluster.GetMetaAddresses())
	s.t.Cleanup(s.pool.Close)
	s.t.Cleanup(s.background.Wait)
}

// newRandom returns a generator that depends only on the seed and purpose.
func (s *simulation) newRandom(purpose string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	return rand.New(rand.NewPCG(s.seed, hash.Sum64()))
}

func (s *simulation) logEvent(format string, arguments ...any) {
	fmt.Fprintf(&s.events, "%7.3fs %s\n", time.Since(s.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// waitUntil fails the test unless check returns nil within timeout.
func waitUntil(t *testing.T, timeout time.Duration, goal string, check func(context.Context) error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(250 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited %v until %s: %v", timeout, goal, err)
		}
	}
}
