package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/process"
)

// The roles of faults, beside process.RoleMeta and process.RoleStorage.
const (
	roleClient     = "client"
	roleFrontEnd   = "front end"
	roleAllServers = "all servers"
)

// The kinds of fault.
const (
	kindKill      = "kill"
	kindPause     = "pause"
	kindLongPause = "pause past the session timeout"
	kindOldDisk   = "restart on an old disk"
	kindEmptyDisk = "restart on an empty disk"
	kindNewDrive  = "replace a drive"
	kindOldDrive  = "remove and reinsert a drive"
	kindAdd       = "add"
	kindDrain     = "drain"
)

const (
	// maxKilledClients keeps the unknown outcomes of one file few; see package history.
	maxKilledClients = 3
	// maxPrintedTargets bounds a line of progress.
	maxPrintedTargets = 4
	maxShortPause     = 3 * time.Second
	longPause         = sessionTimeout * 13 / 10
)

// Fault is an injected fault. For a server it lasts until the cluster has recovered.
type Fault struct {
	Role    string    `json:"role"`
	Kind    string    `json:"kind"`
	Targets []string  `json:"targets"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
}

// injector injects the faults of one role, one after another.
type injector struct {
	*runner
	role   string
	random *rand.Rand
}

// injectFaults starts with client faults alone, to measure the delay that they cause. It then adds
// front end, metadata and storage faults, all at once, and ends by killing every server.
func (r *runner) injectFaults(ctx context.Context) error {
	if r.Lasting != nil {
		return r.injectLastingFaults(ctx)
	}
	newInjector := func(role string, stream uint64) *injector {
		return &injector{runner: r, role: role, random: rand.New(rand.NewPCG(r.Seed, stream))}
	}
	clients, meta, storage := newInjector(roleClient, 1), newInjector(process.RoleMeta, 2), newInjector(process.RoleStorage, 3)
	start := time.Now()
	if err := clients.repeatFaults(ctx, func() bool { return time.Since(start) > r.Duration/5 }, kindKill, kindPause); err != nil {
		return err
	}

	isOver := func() bool { return time.Since(start) > r.Duration }
	group, groupContext := errgroup.WithContext(ctx)
	servers, serverContext := errgroup.WithContext(groupContext)
	servers.Go(func() error {
		// Shards can move only if there are more servers than replicas.
		for count := 0; count == 0 || len(r.cluster.MetaNodes()) == r.getReplicaCount(); count++ {
			if err := meta.injectFault(serverContext, kindAdd); err != nil {
				return err
			}
		}
		return meta.repeatFaults(serverContext, isOver, kindKill, kindPause, kindOldDisk, kindEmptyDisk, kindDrain)
	})
	servers.Go(func() error {
		return storage.repeatFaults(serverContext, isOver, kindKill, kindPause, kindOldDisk, kindEmptyDisk, kindNewDrive, kindOldDrive, kindAdd, kindDrain)
	})
	group.Go(servers.Wait)
	for _, i := range []*injector{clients, newInjector(roleFrontEnd, 5)} {
		group.Go(func() error {
			if err := i.injectFault(groupContext, kindLongPause); err != nil {
				return err
			}
			return i.repeatFaults(groupContext, func() bool { return serverContext.Err() != nil }, kindKill, kindPause)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := newInjector(roleAllServers, 4).injectFault(ctx, kindKill); err != nil {
		return err
	}
	return sleep(ctx, edgeFileLifetime)
}

// repeatFaults injects all kinds in a random order, again and again, until each has occurred and isOver.
func (i *injector) repeatFaults(ctx context.Context, isOver func() bool, kinds ...string) error {
	for count := 0; count < len(kinds) || !isOver(); count++ {
		if count%len(kinds) == 0 {
			i.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		if err := i.injectFault(ctx, kinds[count%len(kinds)]); err != nil {
			return err
		}
	}
	return nil
}

// injectFault starts a fault early in a burst, while calls are in progress, and records it.
func (i *injector) injectFault(ctx context.Context, kind string) (err error) {
	if err := errors.Join(waitForBurst(ctx), i.sleepUpTo(ctx, burstInterval/10)); err != nil {
		return err
	}
	fault := Fault{Role: i.role, Kind: kind, Start: time.Now()}
	switch i.role {
	case roleClient:
		fault.Targets, err = i.injectClientFault(ctx, kind)
	case roleFrontEnd:
		fault.Targets, err = i.injectFrontEndFault(ctx, kind)
	case roleAllServers:
		err = i.restartAllServers(ctx)
	default:
		fault.Targets, err = i.injectServerFault(ctx, kind)
	}
	if err != nil {
		return fmt.Errorf("fault %q of %s %v: %w", kind, i.role, fault.Targets, err)
	}
	fault.End = time.Now()
	targets := strings.Join(fault.Targets, " ")
	if len(fault.Targets) > maxPrintedTargets {
		targets = fmt.Sprintf("%d processes", len(fault.Targets))
	}
	i.printProgress("%s: %s %s (%.1fs)", i.role, kind, targets, fault.End.Sub(fault.Start).Seconds())
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.faults = append(i.faults, fault)
	return nil
}

func (i *injector) sleepUpTo(ctx context.Context, limit time.Duration) error {
	return sleep(ctx, time.Duration(i.random.Int64N(int64(limit))))
}

// injectClientFault pauses a quarter of the clients, which often includes a combiner, or else affects a few.
func (i *injector) injectClientFault(ctx context.Context, kind string) (targets []string, err error) {
	count, duration := min(maxKilledClients, (i.ClientCount+3)/4), edgeFileLifetime
	inject, undo := (*devcluster.Process).Pause, func(index int) error { return i.clients[index].Resume() }
	switch kind {
	case kindKill:
		inject, undo = (*devcluster.Process).Kill, i.startClient
	case kindPause:
		count, duration = (i.ClientCount+3)/4, time.Duration(i.random.Int64N(int64(maxShortPause)))
	case kindLongPause:
		duration = longPause
	}
	indices := i.random.Perm(i.ClientCount)[:count]
	for _, index := range indices {
		if err := inject(i.clients[index]); err != nil {
			return nil, i.describeClientError(getClientName(index), err)
		}
		targets = append(targets, getClientName(index))
	}
	err = sleep(ctx, duration)
	for _, index := range indices {
		err = errors.Join(err, undo(index))
	}
	return targets, err
}

// injectServerFault affects one storage server or as many metadata servers as are a minority of a shard's, and
// waits until all servers of the role have caught up.
func (i *injector) injectServerFault(ctx context.Context, kind string) (targets []string, err error) {
	if i.Lasting != nil {
		return i.injectLastingFault(ctx, kind)
	}
	nodes, addServer, count := i.cluster.StorageNodes(), i.cluster.AddStorage, 1
	if i.role == process.RoleMeta {
		nodes, addServer, count = i.cluster.MetaNodes(), i.cluster.AddMeta, 1+i.random.IntN(i.getReplicaCount()/2)
	}
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	switch {
	case kind == kindAdd:
		nodes[0], err = addServer(ctx)
	case kind == kindDrain:
		count = 1
	case i.role == process.RoleMeta:
		err = i.startShardMove(ctx)
	}
	if err != nil {
		return nil, err
	}
	// Some downtimes exceed the eviction delay, so that the server returns to find its groups moved.
	downtime := time.Duration(i.random.Int64N(int64(2 * evictionDelay)))
	group, groupContext := errgroup.WithContext(ctx)
	for _, node := range nodes[:count] {
		targets = append(targets, node.ID)
		group.Go(func() error { return i.disturbServer(groupContext, node, kind, downtime) })
	}
	if err := group.Wait(); err != nil {
		return targets, err
	}
	return targets, i.waitUntilCaughtUp(ctx)
}

func (i *injector) disturbServer(ctx context.Context, node devcluster.Node, kind string, downtime time.Duration) error {
	wait := func() error { return sleep(ctx, downtime) }
	erase := func() error { return os.RemoveAll(node.DataDirectory) }
	switch kind {
	case kindKill:
		return i.restartServer(ctx, node, wait)
	case kindPause:
		return errors.Join(i.cluster.Pause(node.ID), wait(), i.cluster.Resume(node.ID))
	case kindEmptyDisk:
		return i.restartServer(ctx, node, erase)
	case kindOldDisk:
		backup := node.DataDirectory + ".old"
		if err := i.restartServer(ctx, node, func() error { return os.CopyFS(backup, os.DirFS(node.DataDirectory)) }); err != nil {
			return err
		}
		if err := errors.Join(i.waitUntilCaughtUp(ctx), sleep(ctx, edgeFileLifetime)); err != nil {
			return err
		}
		return i.restartServer(ctx, node, func() error { return errors.Join(erase(), os.Rename(backup, node.DataDirectory)) })
	case kindNewDrive, kindOldDrive:
		return i.swapDrive(ctx, node, kind, downtime)
	case kindDrain:
		return i.drainServer(ctx, node)
	default: // A server that was just added is killed while groups move to it.
		return i.restartServer(ctx, node, func() error { return nil })
	}
}

// swapDrive removes the second drive of a running server, and later returns it or an empty one.
func (i *injector) swapDrive(ctx context.Context, node devcluster.Node, kind string, downtime time.Duration) error {
	var directory string
	waitForDrive := func(isWorking bool) error {
		return waitForStatus(ctx, i.connection, func(status *wire.ClusterStatus) bool {
			for _, reported := range status.Nodes {
				if reported.Name == node.ID && len(reported.Drives) > 1 {
					directory = reported.Drives[1].Directory
					return (reported.Drives[1].Problem == "") == isWorking
				}
			}
			return false
		})
	}
	if err := waitForDrive(true); err != nil {
		return err
	}
	removedPath := directory + ".removed"
	if err := os.Rename(directory, removedPath); err != nil {
		return err
	}
	if err := errors.Join(waitForDrive(false), sleep(ctx, downtime)); err != nil {
		return err
	}
	if kind == kindNewDrive {
		if err := errors.Join(os.RemoveAll(removedPath), os.Mkdir(removedPath, 0o700)); err != nil {
			return err
		}
	}
	if err := os.Rename(removedPath, directory); err != nil {
		return err
	}
	return waitForDrive(true)
}

// restartServer kills a server, calls whileDown and starts the server again.
func (i *injector) restartServer(ctx context.Context, node devcluster.Node, whileDown func() error) error {
	if !i.cluster.IsRunning(node.ID) {
		return fmt.Errorf("server %s has exited by itself; see %s", node.ID, i.cluster.GetLogPath(node.ID))
	}
	if err := i.cluster.Kill(node.ID); err != nil {
		return err
	}
	if err := whileDown(); err != nil {
		return err
	}
	return i.cluster.Restart(ctx, node.ID)
}

// drainServer drains a server, erases it as soon as the status allows, and returns it to service.
func (i *injector) drainServer(ctx context.Context, node devcluster.Node) error {
	setDraining := func(isDraining bool) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		_, err := metaclient.Call(ctx, i.connection.Meta(), format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: node.ID, Cancel: !isDraining})
		return err
	}
	if err := setDraining(true); err != nil {
		return err
	}
	if err := i.waitUntilCaughtUp(ctx); err != nil {
		return err
	}
	if err := i.restartServer(ctx, node, func() error { return os.RemoveAll(node.DataDirectory) }); err != nil {
		return err
	}
	return setDraining(false)
}

func (i *injector) waitUntilCaughtUp(ctx context.Context) error {
	return waitForStatus(ctx, i.connection, func(status *wire.ClusterStatus) bool {
		return (i.role == process.RoleMeta || status.MovingGroups == 0) && !slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool {
			return node.Role == i.role && (!node.CaughtUp || node.Draining && node.GroupCount > 0)
		})
	})
}

func (i *injector) restartAllServers(ctx context.Context) error {
	if err := waitForStatus(ctx, i.connection, (*wire.ClusterStatus).GetHealthy); err != nil {
		return err
	}
	if err := errors.Join(waitForBurst(ctx), i.sleepUpTo(ctx, burstInterval/10), i.cluster.KillAll()); err != nil {
		return err
	}
	if _, err := devcluster.Up(ctx, i.getClusterOptions(0, 0)); err != nil {
		return err
	}
	return waitForStatus(ctx, i.connection, (*wire.ClusterStatus).GetHealthy)
}
