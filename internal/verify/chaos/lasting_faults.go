package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/process"
)

// The kinds of lasting fault. A link is between the server and a metadata server, unless the kind names a client.
const (
	KindDown             = "down"
	KindPaused           = "paused"
	KindForeignDisk      = "foreign-disk"
	KindWriteErrors      = "write-errors"
	KindOpenErrors       = "open-errors"
	KindBrokenLink       = "broken-link"
	KindOneWayLink       = "one-way-link"
	KindResetLink        = "reset-link"
	KindSlowLink         = "slow-link"
	KindBrokenClientLink = "broken-client-link"
	KindSlowClientLink   = "slow-client-link"
)

// ListLastingKinds returns all kinds of lasting fault.
func ListLastingKinds() []string {
	return []string{
		KindDown, KindPaused, KindForeignDisk, KindWriteErrors, KindOpenErrors,
		KindBrokenLink, KindOneWayLink, KindResetLink, KindSlowLink, KindBrokenClientLink, KindSlowClientLink,
	}
}

const (
	// lastingDuration exceeds PromisedDelay, so a call that waits for the end of a fault fails the run.
	lastingDuration = PromisedDelay + 8*time.Second
	// restartDelay is how long a server that has exited stays down.
	restartDelay = time.Second
	// A server has I/O errors for errorDuration in each errorPeriod.
	errorDuration, errorPeriod = time.Second, 6 * time.Second
	// wrongClockOffset is the error of some clients' wall clocks, in either direction.
	wrongClockOffset = 30 * 24 * time.Hour
)

// LastingOptions selects the faults that outlast the clients' timeout. Each kind occurs at least once.
type LastingOptions struct {
	MetaKinds, StorageKinds []string
}

func (o *LastingOptions) validateKinds() error {
	kinds := slices.Concat(o.MetaKinds, o.StorageKinds)
	if len(kinds) == 0 || slices.ContainsFunc(kinds, func(kind string) bool { return !slices.Contains(ListLastingKinds(), kind) }) {
		return errcode.New(errcode.InvalidArgument, "the kinds of fault are %q, expected one or more of %q", kinds, ListLastingKinds())
	}
	return nil
}

// injectLastingFaults keeps a fault on one metadata server and on one storage server. The other servers are quorums that
// every client reaches.
func (r *runner) injectLastingFaults(ctx context.Context) error {
	start := time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	startInjector := func(role string, stream uint64, kinds []string) {
		if i := (&injector{runner: r, role: role, random: rand.New(rand.NewPCG(r.Seed, stream))}); len(kinds) > 0 {
			group.Go(func() error {
				return i.repeatFaults(groupContext, func() bool { return time.Since(start) > r.Duration }, slices.Clone(kinds)...)
			})
		}
	}
	startInjector(process.RoleMeta, 6, r.Lasting.MetaKinds)
	startInjector(process.RoleStorage, 7, r.Lasting.StorageKinds)
	return group.Wait()
}

func chooseRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// injectLastingFault keeps one fault for lastingDuration, and waits until all servers of the role have caught up.
func (i *injector) injectLastingFault(ctx context.Context, kind string) (targets []string, err error) {
	node := chooseRandom(i.random, slices.DeleteFunc(i.cluster.Nodes(), func(node devcluster.Node) bool { return node.Role != i.role })...)
	target := node.ID
	switch kind {
	case KindDown:
		err = i.disturbServer(ctx, node, kindKill, lastingDuration)
	case KindPaused:
		err = i.disturbServer(ctx, node, kindPause, lastingDuration)
	case KindForeignDisk:
		err = i.insertForeignDisk(ctx, node)
	case KindWriteErrors, KindOpenErrors:
		err = i.injectIOErrors(ctx, node, kind == KindWriteErrors)
	default:
		target, err = i.injectLinkFault(ctx, node, kind)
	}
	if err == nil {
		err = i.waitUntilCaughtUp(ctx)
	}
	return []string{target}, err
}

// superviseServer restarts a server whenever it has exited, as its systemd unit would.
func (i *injector) superviseServer(ctx context.Context, node devcluster.Node, duration time.Duration) error {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		if err := sleep(ctx, restartDelay); err != nil {
			return err
		}
		if !i.cluster.IsRunning(node.ID) {
			_ = i.cluster.Restart(ctx, node.ID) // It may exit again. The server must catch up after the fault.
		}
	}
	return nil
}

// insertForeignDisk runs a server on the disk of the server with its name in another cluster, and then on its own again.
func (i *injector) insertForeignDisk(ctx context.Context, node devcluster.Node) error {
	foreign, err := i.foreignCluster.GetNode(node.ID)
	if err != nil {
		return err
	}
	ownPath := node.DataDirectory + ".own"
	if err := errors.Join(i.cluster.Kill(node.ID), os.Rename(node.DataDirectory, ownPath), os.CopyFS(node.DataDirectory, os.DirFS(foreign.DataDirectory))); err != nil {
		return err
	}
	if err := errors.Join(i.superviseServer(ctx, node, lastingDuration), i.cluster.Kill(node.ID), os.RemoveAll(node.DataDirectory), os.Rename(ownPath, node.DataDirectory)); err != nil {
		return err
	}
	return i.cluster.Restart(ctx, node.ID)
}

// injectIOErrors makes a server's writes to files, or its calls that open descriptors, fail in each errorPeriod.
func (i *injector) injectIOErrors(ctx context.Context, node devcluster.Node, isWrite bool) error {
	for endTime := time.Now().Add(lastingDuration); time.Now().Before(endTime); {
		current, err := i.cluster.GetNode(node.ID)
		if err != nil {
			return err
		}
		if !i.cluster.IsRunning(node.ID) {
			return fmt.Errorf("server %s does not start after the errors have ended; see %s", node.ID, i.cluster.GetLogPath(node.ID))
		}
		end, err := failSystemCalls(current.PID, isWrite)
		if err != nil {
			return err
		}
		err = sleep(ctx, errorDuration)
		end()
		if err := errors.Join(err, i.superviseServer(ctx, node, errorPeriod-errorDuration)); err != nil {
			return err
		}
	}
	return nil
}

// injectLinkFault returns a description of the link, which is between node and one other process.
func (i *injector) injectLinkFault(ctx context.Context, node devcluster.Node, kind string) (description string, err error) {
	isToClient := kind == KindBrokenClientLink || kind == KindSlowClientLink
	peerName, peer := i.choosePeer(node, isToClient)
	ends := []endpoint{{serverID: node.ID, processID: node.PID}, peer}
	faults := []*linkFault{{source: ends[0], destination: ends[1]}, {source: ends[1], destination: ends[0]}}
	description = node.ID + "<->" + peerName
	if kind == KindOneWayLink {
		index := i.random.IntN(2)
		faults, description = faults[index:index+1], node.ID+[]string{"->", "<-"}[index]+peerName
	}
	delay, rate := chooseRandom(i.random, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second), chooseRandom[int64](i.random, 4<<10, 64<<10, 1<<20)
	if isToClient { // A client's blocks and round trips must fit into PromisedDelay.
		delay, rate = 100*time.Millisecond, max(rate, 256<<10)
	}
	isSlow := kind == KindSlowLink || kind == KindSlowClientLink
	if isSlow {
		description += fmt.Sprintf(" at %d bytes/s and %v", rate, delay)
	}
	for _, fault := range faults {
		if fault.isReset, fault.isBlocked = kind == KindResetLink, kind != KindResetLink && !isSlow; isSlow {
			fault.delay, fault.bytesPerSecond = delay, rate
		}
		defer i.proxy.addFault(fault)()
	}
	if err := sleep(ctx, lastingDuration); err != nil {
		return description, err
	}
	if !slices.ContainsFunc(faults, func(fault *linkFault) bool { return fault.chunkCount.Load() > 0 }) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.omissions = append(i.omissions, fmt.Sprintf("%s %s, because the link carried no bytes", kind, description))
	}
	return description, nil
}

// choosePeer returns an SDK client or a front end if isClient, and otherwise a metadata server other than node.
func (i *injector) choosePeer(node devcluster.Node, isClient bool) (name string, peer endpoint) {
	if !isClient {
		server := chooseRandom(i.random, slices.DeleteFunc(i.cluster.MetaNodes(), func(other devcluster.Node) bool { return other.ID == node.ID })...)
		return server.ID, endpoint{serverID: server.ID, processID: server.PID}
	}
	if index := i.random.IntN(len(i.clients)); i.random.IntN(2) == 0 {
		return getClientName(index), endpoint{processID: i.clients[index].GetID()}
	}
	f := chooseRandom(i.random, i.frontEnds...)
	return f.name, endpoint{processID: f.daemon.GetID()}
}
