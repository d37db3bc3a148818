package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	// minLastingDuration is how long all faults overlap at least. It exceeds the clients' timeout of 30 s.
	minLastingDuration = 35 * time.Second
	maxLastingDuration = 70 * time.Second
	// restartDelay is how long a server that has stopped itself stays down.
	restartDelay = time.Second
)

// TestSeedsWithLastingFaults keeps its faults for longer than any timeout, but leaves quorums. So no call may fail or stall.
// A run has few faults, so it takes three times as many seeds.
func TestSeedsWithLastingFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeedCount(t, 3**seedCount, func(s *simulation) {
		if s.lasting = (&lastingWorkload{}); s.seed%4 == 0 {
			s.replicaCount = 3
		}
	})
}

// useDefaultTimeouts undoes the short timeouts of the other runs, under which a slow link can end a session.
func useDefaultTimeouts(configure func(*meta.Config)) func(*meta.Config) {
	return func(config *meta.Config) {
		configure(config)
		config.Cluster.SessionTimeout, config.Cluster.DownTimeout, config.UnlinkGracePeriod = 0, 0, 0
	}
}

func (s *simulation) runWithLastingFaults() {
	s.createDeletionVolumes()
	s.startLastingWorkload()
	s.injectLastingFaults()
	s.background.Wait()
	s.checkHealth()
	s.isEnding.Store(true)
	s.running.Wait()
	s.failAllReads()
	s.finishWorkload()
	s.finishLastingWorkload()
	s.cluster.RequireEqualReplicas(s.pool, s.syncDelay, recoveryTimeout)
	s.emptyDeletionVolumeTrashes()
	s.checkNoOrphans()
}

// lastingInjector has one metadata and one storage server as its victims. Apart from wrong clocks and slow clients, its
// faults affect only those two and their links, so the other servers are quorums that every client reaches.
type lastingInjector struct {
	*simulation
	random  *rand.Rand
	victims []*simcluster.Node
	// supervised holds the servers that are restarted when they have stopped themselves.
	supervised map[*simcluster.Node]bool
	// pulses switch transient faults on and off. Each runs once per restartDelay.
	pulses []func()
}

// A victimFault returns a function that ends it.
type victimFault func(i *lastingInjector, victim *simcluster.Node) (end func())

// A victim has at most one of serverFaults, and any number of linkFaults.
var (
	serverFaults = []victimFault{
		(*lastingInjector).crashVictim, (*lastingInjector).cutPower, (*lastingInjector).pauseVictim, (*lastingInjector).slowVictimDisk, (*lastingInjector).hangDisk,
		(*lastingInjector).insertForeignDisk, (*lastingInjector).pulseReadErrors, (*lastingInjector).pulseSyncErrors,
		(*lastingInjector).pulseDriveErrors, (*lastingInjector).pulsePauses, (*lastingInjector).pulseCrashes,
	}
	linkFaults = []victimFault{
		(*lastingInjector).breakLink, (*lastingInjector).breakLink, (*lastingInjector).breakLink, (*lastingInjector).slowLink, (*lastingInjector).slowLink, (*lastingInjector).resetLink,
	}
)

// injectLastingFaults starts the faults one by one, keeps all of them, and ends them one by one.
func (s *simulation) injectLastingFaults() {
	i := &lastingInjector{simulation: s, random: s.newRandom("lasting faults"), supervised: map[*simcluster.Node]bool{}}
	i.victims = []*simcluster.Node{choose(i.random, s.cluster.Meta), choose(i.random, s.cluster.Storage)}
	var starts []func() (end func())
	for _, victim := range i.victims {
		if fault := choose(i.random, serverFaults); i.random.IntN(2) == 0 {
			starts = append(starts, func() func() { return fault(i, victim) })
		}
		for range i.random.IntN(3) {
			starts = append(starts, func() func() { return choose(i.random, linkFaults)(i, victim) })
		}
	}
	for range max(i.random.IntN(3), 1-len(starts)) {
		starts = append(starts, choose(i.random, []func() func(){i.setWrongClock, i.slowClient}))
	}
	i.random.Shuffle(len(starts), func(a, b int) { starts[a], starts[b] = starts[b], starts[a] })

	var ends []func()
	defer func() { // A hung disk would block the cleanup of a failed test.
		for _, victim := range i.victims {
			victim.SetSyncsHung(false)
		}
	}()
	for _, start := range starts {
		i.superviseFor(drawDuration(i.random, 4*time.Second))
		ends = append(ends, start())
	}
	s.background.Go(s.checkAbandonedLock)
	isLeaderFlapping := i.supervised[i.victims[0]]
	var deletionCheckCount atomic.Int32
	for _, name := range deletionVolumeNames {
		deletionCheckCount.Add(1)
		s.background.Go(func() {
			defer deletionCheckCount.Add(-1)
			s.checkDeletionFreesQuota(name, isLeaderFlapping)
		})
	}
	if s.replicaCount != 0 {
		s.background.Go(s.requestMoves)
	}
	if i.random.IntN(3) == 0 {
		i.replaceStorage()
	}
	i.superviseFor(minLastingDuration + drawDuration(i.random, maxLastingDuration-minLastingDuration))
	for deletionCheckCount.Load() > 0 { // flappingDeletionTimeout can exceed the drawn duration.
		i.superviseFor(restartDelay)
	}
	i.pulses = nil
	for _, index := range i.random.Perm(len(ends)) {
		i.logEvent("end fault %d", index+1)
		ends[index]()
		i.superviseFor(drawDuration(i.random, 2*time.Second))
	}
	i.superviseFor(2 * restartDelay)
}

// superviseFor runs the pulses and restarts the supervised servers, as their units would.
func (i *lastingInjector) superviseFor(duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		time.Sleep(min(restartDelay, time.Until(endTime)))
		for _, victim := range i.victims {
			if i.supervised[victim] && (!victim.IsRunning() || len(victim.Failed()) > 0) {
				victim.Crash()
				_ = victim.TryStart() // It refuses a foreign disk. checkHealth requires that it runs at the end.
			}
		}
		for _, pulse := range i.pulses {
			pulse()
		}
	}
}

// replaceStorage makes placement groups move during the faults.
func (i *lastingInjector) replaceStorage() {
	drained, added := choose(i.random, i.cluster.Storage), i.cluster.AddStorage()
	added.SetSyncDelay(i.syncDelay)
	i.logEvent("add %s and drain %s", added.Name, drained.Name)
	i.superviseFor(2 * time.Second)
	i.background.Go(func() { i.requestDrain(drained.Name) })
}

// failAllReads reads every file while no copy is readable, which must lose none.
func (s *simulation) failAllReads() {
	volume := s.cluster.OpenVolume("failing reader")
	for _, node := range s.cluster.Storage {
		node.SetReadFailure(true)
		defer node.SetReadFailure(false)
	}
	for _, file := range s.files {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		_, _ = s.recorder.Open("failing reader", file.name, volume, file.id).ReadAt(ctx, make([]byte, readSize), file.hotOffset) // A cached copy may succeed.
		cancel()
	}
	time.Sleep(3 * time.Second)
}

func (i *lastingInjector) crashVictim(victim *simcluster.Node) func() {
	i.logEvent("crash %s", victim.Name)
	victim.Crash()
	return victim.Start
}

// cutPower is a crash that resets no connection.
func (i *lastingInjector) cutPower(victim *simcluster.Node) func() {
	i.logEvent("cut the power of %s", victim.Name)
	i.cluster.Net.Isolate(victim.Name)
	victim.Crash()
	return func() {
		i.cluster.Net.Heal()
		victim.Start()
	}
}

func (i *lastingInjector) pauseVictim(victim *simcluster.Node) func() {
	i.logEvent("pause %s", victim.Name)
	i.cluster.Net.Pause(victim.Name)
	return func() { i.cluster.Net.Resume(victim.Name) }
}

func (i *lastingInjector) slowVictimDisk(victim *simcluster.Node) func() {
	delay := choose(i.random, []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second})
	i.logEvent("delay the syncs of %s by %v", victim.Name, delay)
	victim.SetSyncDelay(delay)
	return func() { victim.SetSyncDelay(i.syncDelay) }
}

func (i *lastingInjector) hangDisk(victim *simcluster.Node) func() {
	i.logEvent("hang the syncs of %s", victim.Name)
	victim.SetSyncsHung(true)
	return func() { victim.SetSyncsHung(false) }
}

// insertForeignDisk starts victim on the disk of the server with its name in another cluster, whose terms are higher.
func (i *lastingInjector) insertForeignDisk(victim *simcluster.Node) func() {
	other := simcluster.Start(i.t, simcluster.Options{Seed: i.seed + 1, MetaCount: len(i.cluster.Meta), StorageCount: len(i.cluster.Storage), DriveCount: i.driveCount,
		ConfigureMeta: func(config *meta.Config) {
			config.ShardCount, config.ReplicaCount, config.PlacementGroupCount = shardCount, uint32(i.replicaCount), placementGroupCount
		}})
	volume := other.OpenVolume("writer")
	for _, name := range []string{"file0", "file1", "name0"} {
		other.CrashAll()
		for _, node := range other.GetNodes() {
			node.Start()
		}
		createFile(i.t, volume, name, []byte("of the other cluster"))
	}
	other.CrashAll()
	foreign := other.GetNodes()[slices.Index(i.cluster.GetNodes(), victim)].Disk

	i.logEvent("restart %s on the disk of another cluster", victim.Name)
	replaceDisk := func(disk *vfs.MemFS) (previous *vfs.MemFS) {
		victim.Crash()
		previous, victim.Disk = victim.Disk, disk
		return previous
	}
	own := replaceDisk(foreign)
	i.supervised[victim] = true
	return func() { replaceDisk(own) }
}

func (i *lastingInjector) pulseReadErrors(victim *simcluster.Node) func() {
	i.logEvent("fail the reads of %s now and then", victim.Name)
	return i.addPulse(victim, victim.SetReadFailure)
}

func (i *lastingInjector) pulseSyncErrors(victim *simcluster.Node) func() {
	i.logEvent("fail the syncs of %s now and then", victim.Name)
	return i.addPulse(victim, victim.SetSyncFailure)
}

func (i *lastingInjector) pulseDriveErrors(victim *simcluster.Node) func() {
	index := i.random.IntN(i.driveCount)
	if slices.Contains(i.cluster.Meta, victim) {
		return i.pulseSyncErrors(victim)
	}
	i.logEvent("fail drive %d of %s now and then", index, victim.Name)
	return i.addPulse(victim, func(fails bool) { victim.SetDriveError(index, map[bool]error{true: syscall.EIO}[fails]) })
}

func (i *lastingInjector) pulsePauses(victim *simcluster.Node) func() {
	i.logEvent("pause %s now and then", victim.Name)
	return i.addPulse(victim, func(isPaused bool) {
		if i.cluster.Net.Resume(victim.Name); isPaused {
			i.cluster.Net.Pause(victim.Name)
		}
	})
}

func (i *lastingInjector) pulseCrashes(victim *simcluster.Node) func() {
	i.logEvent("crash %s now and then", victim.Name)
	return i.addPulse(victim, func(crashes bool) {
		if crashes {
			victim.Crash()
		}
	})
}

func (i *lastingInjector) addPulse(victim *simcluster.Node, setFailure func(bool)) func() {
	period := choose(i.random, []int{2, 10})
	i.supervised[victim] = true
	i.pulses = append(i.pulses, func() { setFailure(i.random.IntN(period) == 0) })
	return func() { setFailure(false) }
}

// choosePeer returns a metadata server, a storage server or a client, other than victim.
func (i *lastingInjector) choosePeer(victim *simcluster.Node) string {
	for {
		peer := choose(i.random, []string{choose(i.random, i.cluster.Meta).Name, choose(i.random, i.cluster.Meta).Name, choose(i.random, i.cluster.Storage).Name, choose(i.random, i.workers).host})
		if peer != victim.Name {
			return peer
		}
	}
}

func (i *lastingInjector) breakLink(victim *simcluster.Node) func() {
	ends := []string{victim.Name, i.choosePeer(victim)}
	if i.random.IntN(2) == 0 {
		i.logEvent("break the link between %s and %s", ends[0], ends[1])
		i.cluster.Net.Partition(ends[:1], ends[1:])
		return i.cluster.Net.Heal
	}
	if i.random.IntN(2) == 0 {
		slices.Reverse(ends)
	}
	i.logEvent("block frames from %s to %s", ends[0], ends[1])
	i.cluster.Net.PartitionOneWay(ends[:1], ends[1:])
	return i.cluster.Net.Heal
}

func (i *lastingInjector) slowLink(victim *simcluster.Node) func() {
	peer, delay := i.choosePeer(victim), choose(i.random, []time.Duration{time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second})
	rate := choose(i.random, []int64{4 << 10, 64 << 10, 1 << 20})
	if slices.ContainsFunc(i.workers, func(w *worker) bool { return w.host == peer }) {
		// A client's blocks and round trips must fit into maxCallDuration: nothing is promised about the speed of a working link.
		delay, rate = min(delay, 100*time.Millisecond), max(rate, 256<<10)
	}
	faults := simnet.Faults{MinDelay: delay, MaxDelay: delay * 3 / 2, BytesPerSecond: rate}
	i.logEvent("limit the link between %s and %s to %d bytes/s with a delay of %v", victim.Name, peer, faults.BytesPerSecond, delay)
	i.cluster.Net.SetLinkFaults(victim.Name, peer, faults)
	return func() { i.cluster.Net.SetLinkFaults(victim.Name, peer, simnet.Faults{}) }
}

func (i *lastingInjector) resetLink(victim *simcluster.Node) func() {
	peer, faults := i.choosePeer(victim), baseNetwork
	faults.ResetRate = choose(i.random, []float64{0.02, 0.3, 1})
	i.logEvent("reset the connections between %s and %s at a rate of %v per frame", victim.Name, peer, faults.ResetRate)
	i.cluster.Net.SetLinkFaults(victim.Name, peer, faults)
	return func() { i.cluster.Net.SetLinkFaults(victim.Name, peer, simnet.Faults{}) }
}

// slowClient gives a client a link of 2 or 20 Mbit/s, which all its connections share.
func (i *lastingInjector) slowClient() func() {
	host, delay := choose(i.random, i.workers).host, choose(i.random, []time.Duration{10 * time.Millisecond, 100 * time.Millisecond})
	faults := simnet.Faults{MinDelay: delay, MaxDelay: delay * 3 / 2, SharedBytesPerSecond: choose(i.random, []int64{250_000, 2_500_000})}
	i.logEvent("limit %s to %d bytes/s with a delay of %v", host, faults.SharedBytesPerSecond, delay)
	i.cluster.Net.SetHostFaults(host, faults)
	return func() { i.cluster.Net.SetHostFaults(host, simnet.Faults{}) }
}

func (i *lastingInjector) setWrongClock() func() {
	node, w := choose(i.random, choose(i.random, [][]*simcluster.Node{i.cluster.Meta, i.cluster.Meta, i.cluster.Storage})), choose(i.random, i.workers)
	offset := choose(i.random, []time.Duration{-1, 1}) * choose(i.random, []time.Duration{time.Minute, 30 * 24 * time.Hour, 20 * 365 * 24 * time.Hour})
	i.logEvent("shift the wall clocks of %s and %s by %v", node.Name, w.host, offset)
	return w.shiftClocks(node, offset)
}
