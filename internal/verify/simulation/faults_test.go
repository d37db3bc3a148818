package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// injector starts faults at random times, and ends each after a random duration, so that they overlap.
type injector struct {
	*simulation
	random *rand.Rand
	// repairs end the active faults. They are ordered by time.
	repairs []repair
	// oldDisks holds an earlier copy of some nodes' disks.
	oldDisks map[*simcluster.Node]*vfs.MemFS
	// staleMeta holds the metadata servers that have lost synced data and not caught up. They must
	// remain a minority.
	staleMeta map[*simcluster.Node]bool
	// staleStorage is the only storage server that loses synced data: a put has two copies.
	staleStorage *simcluster.Node
}

type repair struct {
	dueTime time.Time
	run     func()
}

// A fault returns a function that ends it, or nil.
type fault func(*injector) (end func())

var allFaults = []fault{
	(*injector).degradeNetwork, (*injector).degradeHost, (*injector).partitionHosts, (*injector).partitionOneWay,
	(*injector).pauseHost, (*injector).pauseClient, (*injector).resetConnections, (*injector).shiftClock,
	(*injector).crashServer, (*injector).crashAllServers, (*injector).replaceMetaDisk, (*injector).replaceStorageDisk,
	(*injector).slowDisk, (*injector).failSyncs, (*injector).failDrive, (*injector).addStorage, (*injector).drainStorage, (*injector).crashClient,
	(*injector).crashAllWithFaultyDisks, (*injector).replaceMetaDiskBesideLaggingServers, (*injector).moveGroupsDuringSlowWrite,
}

// injectFaults runs for faultDuration, and returns once every fault has ended. Each seed uses a few
// kinds of fault, because a rare combination is unlikely in an even mix of all.
func (s *simulation) injectFaults() {
	i := &injector{simulation: s, random: s.newRandom("faults"), oldDisks: map[*simcluster.Node]*vfs.MemFS{}, staleMeta: map[*simcluster.Node]bool{}}
	i.staleStorage = choose(i.random, s.cluster.Storage)
	faults := make([]fault, 2+i.random.IntN(8))
	for index := range faults {
		faults[index] = choose(i.random, allFaults)
	}
	faults = append(faults, s.extraFaults...)
	maxGap := choose(i.random, []time.Duration{time.Second, 2 * time.Second, 4 * time.Second})
	for endTime := time.Now().Add(faultDuration); time.Now().Before(endTime); {
		i.waitForBurst(drawDuration(i.random, maxGap))
		if node := choose(i.random, append(slices.Clone(s.cluster.Meta), i.staleStorage)); i.oldDisks[node] == nil {
			i.oldDisks[node] = node.CopyDisk()
		}
		if s.replicaCount != 0 {
			i.addMeta()
		}
		if end := choose(i.random, faults)(i); end != nil {
			duration := drawDuration(i.random, choose(i.random, []time.Duration{50 * time.Millisecond, time.Second, 3 * time.Second, 8 * time.Second}))
			s.logEvent("  for %v", duration)
			i.repairs = append(i.repairs, repair{time.Now().Add(duration), end})
			slices.SortStableFunc(i.repairs, func(a, b repair) int { return a.dueTime.Compare(b.dueTime) })
		}
	}
	for _, pending := range i.repairs {
		pending.run()
	}
	i.staleStorage.BadSectors.Heal() // fsck would be the first to read some of them.
}

// waitForBurst waits at least delay, until a time at which calls are likely to be in progress.
func (i *injector) waitForBurst(delay time.Duration) {
	i.runRepairs(getNextBurst(time.Now().Add(delay)).Add(drawDuration(i.random, 20*time.Millisecond+5*i.syncDelay)))
}

// runRepairs waits until endTime, and ends the faults that are due meanwhile.
func (i *injector) runRepairs(endTime time.Time) {
	for ; len(i.repairs) > 0 && i.repairs[0].dueTime.Before(endTime); i.repairs = i.repairs[1:] {
		time.Sleep(time.Until(i.repairs[0].dueTime))
		i.repairs[0].run()
	}
	time.Sleep(time.Until(endTime))
}

// chooseServer picks a metadata server half of the time.
func (i *injector) chooseServer() *simcluster.Node {
	return choose(i.random, choose(i.random, [][]*simcluster.Node{i.cluster.Meta, i.cluster.Storage}))
}

func (i *injector) listHosts() (hosts []string) {
	for _, node := range i.cluster.GetNodes() {
		hosts = append(hosts, node.Name)
	}
	for _, w := range i.workers {
		hosts = append(hosts, w.host)
	}
	return hosts
}

func (i *injector) drawNetworkFaults() simnet.Faults {
	rates := []float64{0, 0.02, 0.2}
	return simnet.Faults{
		MinDelay: baseNetwork.MinDelay, MaxDelay: choose(i.random, []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 400 * time.Millisecond}),
		LossRate: choose(i.random, rates), DuplicationRate: choose(i.random, rates), ResetRate: choose(i.random, rates) / 10,
		ReorderRate: choose(i.random, rates), ReorderDelay: choose(i.random, []time.Duration{20 * time.Millisecond, 3 * time.Second}),
	}
}

func (i *injector) degradeNetwork() func() {
	faults := i.drawNetworkFaults()
	i.logEvent("degrade the network: %+v", faults)
	i.cluster.Net.SetFaults(faults)
	return func() { i.cluster.Net.SetFaults(baseNetwork) }
}

func (i *injector) degradeHost() func() {
	host, faults := choose(i.random, i.listHosts()), i.drawNetworkFaults()
	i.logEvent("degrade the links of %s: %+v", host, faults)
	i.cluster.Net.SetHostFaults(host, faults)
	return func() { i.cluster.Net.SetHostFaults(host, simnet.Faults{}) }
}

// chooseSides returns two disjoint sets of hosts. The remaining hosts reach both.
func (i *injector) chooseSides() (first, second []string) {
	hosts := i.listHosts()
	i.random.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	split := 1 + i.random.IntN(len(hosts)/2)
	return hosts[:split], hosts[split : len(hosts)-i.random.IntN(3)]
}

func (i *injector) partitionHosts() func() {
	first, second := i.chooseSides()
	i.logEvent("partition %v from %v", first, second)
	i.cluster.Net.Partition(first, second)
	return i.cluster.Net.Heal
}

func (i *injector) partitionOneWay() func() {
	senders, receivers := i.chooseSides()
	if i.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	i.logEvent("block frames from %v to %v", senders, receivers)
	i.cluster.Net.PartitionOneWay(senders, receivers)
	return i.cluster.Net.Heal
}

func (i *injector) pauseHost() func()   { return i.pause(i.chooseServer().Name) }
func (i *injector) pauseClient() func() { return i.pause(choose(i.random, i.workers).host) }

func (i *injector) pause(host string) func() {
	i.logEvent("pause %s", host)
	i.cluster.Net.Pause(host)
	return func() { i.cluster.Net.Resume(host) }
}

func (i *injector) resetConnections() func() {
	host := choose(i.random, i.listHosts())
	i.logEvent("reset the connections of %s", host)
	i.cluster.Net.ResetConnections(host)
	return nil
}

func (i *injector) shiftClock() func() {
	node, w := i.chooseServer(), choose(i.random, i.workers)
	offset := choose(i.random, []time.Duration{-1, 1}) * choose(i.random, []time.Duration{5 * time.Second, time.Hour, 365 * 24 * time.Hour})
	i.logEvent("shift the wall clocks of %s and %s by %v", node.Name, w.host, offset)
	return w.shiftClocks(node, offset)
}

// shiftClocks shifts the wall clocks of w and node, and returns a function that corrects them.
func (w *worker) shiftClocks(node *simcluster.Node, offset time.Duration) func() {
	setOffset := func(offset time.Duration) {
		node.SetClockOffset(offset)
		w.clockOffset.Store(int64(offset))
	}
	setOffset(offset)
	return func() { setOffset(0) }
}

func (i *injector) crashServer() func() {
	node := i.chooseServer()
	i.logEvent("crash %s", node.Name)
	node.Crash()
	return func() { i.restartServer(node) }
}

func (i *injector) crashAllServers() func() {
	i.logEvent("crash all servers")
	i.cluster.CrashAll()
	return func() {
		for _, node := range i.cluster.GetNodes() {
			i.restartServer(node)
		}
	}
}

// crashAllWithFaultyDisks loses whatever was acknowledged before its sync had succeeded.
func (i *injector) crashAllWithFaultyDisks() func() {
	nodes, fails := choose(i.random, [][]*simcluster.Node{i.cluster.Meta, i.cluster.Storage}), i.random.IntN(2) == 0
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(*simcluster.Node) bool { return i.random.IntN(4) == 0 })
	for _, node := range nodes {
		i.logEvent("delay the syncs of %s by 300ms, failing: %v", node.Name, fails)
		node.SetSyncDelay(300 * time.Millisecond)
		node.SetSyncFailure(fails)
	}
	time.Sleep(drawDuration(i.random, time.Second))
	restart := i.crashAllServers()
	for _, node := range nodes {
		node.SetSyncDelay(i.syncDelay)
	}
	return restart
}

// replaceMetaDiskBesideLaggingServers tries to form a majority of servers that lack committed entries.
func (i *injector) replaceMetaDiskBesideLaggingServers() func() {
	for _, index := range i.random.Perm(len(i.cluster.Meta))[:len(i.cluster.Meta)/2] {
		i.logEvent("isolate %s", i.cluster.Meta[index].Name)
		i.cluster.Net.Isolate(i.cluster.Meta[index].Name)
	}
	i.waitForBurst(1500 * time.Millisecond)
	restart := i.replaceMetaDisk()
	resume := i.pause(choose(i.random, i.cluster.Meta).Name)
	i.cluster.Net.Heal()
	if restart != nil {
		restart()
	}
	if i.random.IntN(2) == 0 {
		return resume
	}
	resume()
	return i.crashAllServers()
}

// moveGroupsDuringSlowWrite replaces the first three storage servers while a client's commit is delayed behind its puts.
func (i *injector) moveGroupsDuringSlowWrite() func() {
	host := choose(i.random, i.workers).host
	i.logEvent("delay half of the frames of %s by up to 3s", host)
	i.cluster.Net.SetHostFaults(host, simnet.Faults{ReorderRate: 0.5, ReorderDelay: 3 * time.Second})
	for range maxStorageCount {
		i.addStorage()
	}
	i.waitForBurst(500 * time.Millisecond)
	i.startDrain("storage1", "storage2", "storage3")
	return func() { i.cluster.Net.SetHostFaults(host, simnet.Faults{}) }
}

func (i *injector) restartServer(node *simcluster.Node) {
	node.SetSyncFailure(false)
	node.Start()
}

func (i *injector) replaceMetaDisk() func() {
	if node := i.chooseStaleMeta(); node != nil {
		return i.replaceDisk(node)
	}
	return nil
}

// chooseStaleMeta returns a metadata server that may lose synced data now, or nil.
func (i *injector) chooseStaleMeta() *simcluster.Node {
	node := choose(i.random, i.cluster.Meta)
	for stale := range i.staleMeta {
		if i.getConsensusStatus(stale).GetCaughtUp() {
			delete(i.staleMeta, stale)
		}
	}
	if !i.staleMeta[node] && len(i.staleMeta) == cmp.Or(i.replicaCount, len(i.cluster.Meta))/2 {
		return nil
	}
	i.staleMeta[node] = true
	return node
}

func (i *injector) replaceStorageDisk() func() { return i.replaceDisk(i.staleStorage) }

func (i *injector) replaceDisk(node *simcluster.Node) func() {
	node.Crash()
	if old := i.oldDisks[node]; old != nil {
		i.logEvent("crash %s and restore an old disk", node.Name)
		node.Disk = old
		delete(i.oldDisks, node)
	} else {
		i.logEvent("crash %s and empty its disk", node.Name)
		node.Disk = vfs.NewCrashableMem()
	}
	return func() { i.restartServer(node) }
}

func (i *injector) slowDisk() func() {
	node, delay := i.chooseServer(), drawDuration(i.random, time.Second)
	i.logEvent("delay the syncs of %s by %v", node.Name, delay)
	node.SetSyncDelay(delay)
	return func() { node.SetSyncDelay(i.syncDelay) }
}

// failSyncs ends with a restart, because a server stops itself after a failed sync.
func (i *injector) failSyncs() func() {
	node := i.chooseServer()
	i.logEvent("fail the syncs of %s, then restart it", node.Name)
	node.SetSyncFailure(true)
	return func() {
		node.Crash()
		i.restartServer(node)
	}
}

// failDrive affects the same drive throughout a run, so that the server keeps one that works.
func (i *injector) failDrive() func() {
	if i.driveCount == 1 {
		return nil
	}
	node, index := i.staleStorage, i.newRandom("failed drive").IntN(i.driveCount)
	if i.random.IntN(2) == 0 {
		i.logEvent("remove drive %d of %s, then insert it again", index, node.Name)
		node.SetDriveError(index, syscall.ENOENT)
		return func() { node.SetDriveError(index, nil) }
	}
	i.logEvent("fail drive %d of %s, then replace it", index, node.Name)
	node.SetDriveError(index, syscall.EIO)
	return func() {
		node.SetDriveError(index, syscall.EIO) // An overlapping fault may have ended.
		node.EmptyDrive(index)
		node.SetDriveError(index, nil)
	}
}

func (i *injector) addStorage() func() {
	if len(i.cluster.Storage) < maxStorageCount {
		node := i.cluster.AddStorage()
		node.SetSyncDelay(i.syncDelay)
		i.logEvent("add %s", node.Name)
	}
	return nil
}

func (i *injector) drainStorage() func() {
	i.startDrain(choose(i.random, i.cluster.Storage).Name)
	return nil
}

// startDrain sends its requests in the background, since the metadata service may be down.
func (i *injector) startDrain(names ...string) {
	i.logEvent("drain %v", names)
	i.background.Go(func() {
		for _, name := range names {
			i.requestDrain(name)
		}
	})
}

func (i *injector) crashClient() func() {
	index := i.random.IntN(len(i.workers))
	crashed := i.workers[index]
	i.logEvent("crash %s", crashed.host)
	i.cluster.Net.Crash(crashed.host)
	crashed.kill()
	i.workers[index] = i.startWorker(fmt.Sprint(crashed.host, "r"))
	return nil
}

func choose[Item any](random *rand.Rand, items []Item) Item { return items[random.IntN(len(items))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Truncate(time.Microsecond)
}
