package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/process"
)

const (
	processLockName = "process.lock"
	// runtimeDirectoryName has what the nodes would lose in a reboot.
	runtimeDirectoryName = "run"
	startTimeout         = 2 * time.Minute
	stopTimeout          = 15 * time.Second
	pollInterval         = 10 * time.Millisecond
)

// IsRunning reports whether the node has a process, which may be paused.
func (c *Cluster) IsRunning(id string) bool {
	lock := flock.New(c.getNodePath(id, processLockName))
	defer lock.Close()
	isFree, err := lock.TryRLock()
	return err == nil && !isFree
}

// Kill ends a node's process with SIGKILL and waits until it is gone.
func (c *Cluster) Kill(id string) error { return c.terminate(id, signalKill) }

// Stop shuts a node down, with SIGKILL if it does not respond to SIGTERM, and waits until it is gone.
func (c *Cluster) Stop(id string) error {
	if c.terminate(id, signalTerminate, signalResume) == nil {
		return nil
	}
	return c.Kill(id)
}

// Pause freezes a node's process.
func (c *Cluster) Pause(id string) error { return c.signal(id, signalPause) }

// Resume undoes Pause.
func (c *Cluster) Resume(id string) error { return c.signal(id, signalResume) }

// Down stops all nodes and keeps their data.
func (c *Cluster) Down() error {
	err := forEachNode(c.Nodes(), c.Stop)
	// The system reuses PIDs, so a script must not find a stopped node's.
	return errors.Join(err, c.update(func() error {
		for index, node := range c.nodes {
			if !c.IsRunning(node.ID) {
				c.nodes[index].PID = 0
			}
		}
		return nil
	}))
}

// KillAll is Kill for all nodes at once.
func (c *Cluster) KillAll() error { return forEachNode(c.Nodes(), c.Kill) }

// Restart stops a node if it is running, starts it, and returns once it listens.
func (c *Cluster) Restart(ctx context.Context, id string) error {
	if err := c.Stop(id); err != nil {
		return err
	}
	if err := c.start(id); err != nil {
		return err
	}
	node, err := c.GetNode(id)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; c.IsRunning(id); time.Sleep(pollInterval) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", node.Address)
		if err == nil {
			return connection.Close()
		}
		if ctx.Err() != nil {
			return fmt.Errorf("node %s does not listen; see %s: %w", id, c.GetLogPath(id), err)
		}
	}
	return c.describeExit(id)
}

// startAll starts the nodes that are not running and waits until the cluster accepts writes.
func (c *Cluster) startAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	started := map[string]bool{}
	probeResult := make(chan error, 1)
	go func() { probeResult <- c.probeWrite(ctx) }()
	var err error
	for isReady := false; err == nil; {
		// Repeating this finds a node that was still being killed during the first pass.
		if err = c.startRemaining(started); err != nil || isReady {
			break
		}
		select {
		case err = <-probeResult:
			if isReady = err == nil; !isReady {
				err = fmt.Errorf("the cluster does not accept writes; see %s: %w", c.GetLogPath("*"), err)
			}
		case <-time.After(10 * pollInterval):
		}
	}
	if err != nil {
		for id := range started {
			err = errors.Join(err, c.Kill(id))
		}
	}
	return err
}

// startRemaining starts the nodes that are not running and adds them to started. It fails if a node
// in started has exited.
func (c *Cluster) startRemaining(started map[string]bool) error {
	for _, node := range c.Nodes() {
		if c.IsRunning(node.ID) {
			continue
		}
		if started[node.ID] {
			return c.describeExit(node.ID)
		}
		started[node.ID] = true
		if err := c.start(node.ID); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) dial(ctx context.Context) (*client.Client, error) {
	file, err := config.Load(c.ConfigPath())
	if err != nil {
		return nil, err
	}
	clientConfig, err := file.ClientConfig()
	if err != nil {
		return nil, err
	}
	clientConfig.Timeout = startTimeout
	return client.Dial(ctx, clientConfig)
}

func (c *Cluster) waitUntilRegistered(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	for ; ; time.Sleep(pollInterval) {
		cluster, err := connection.Meta().RefreshCluster(ctx)
		if err != nil || slices.Contains(cluster.MetaNames, id) ||
			slices.ContainsFunc(cluster.Placement.GetServers(), func(server *wire.StorageServer) bool { return server.Name == id }) {
			return err
		}
	}
}

// waitUntilAssigned returns once the placement groups have servers.
func waitUntilAssigned(ctx context.Context, connection *client.Client) error {
	for ; ; time.Sleep(pollInterval) {
		if cluster, err := connection.RefreshCluster(ctx); err != nil || placement.IsAssigned(cluster.Placement) {
			return err
		}
	}
}

// probeWrite creates the default volume if needed, and writes a file that has no name. It does neither in a cluster that is or was a standby, or is fenced.
func (c *Cluster) probeWrite(ctx context.Context) error {
	connection, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	c.mutex.Lock()
	isStandby := c.isStandby
	c.mutex.Unlock()
	if site, err := mirror.GetSite(ctx, connection); isStandby || err == nil && (site.Role != wire.Site_PRIMARY || site.Epoch > 0) {
		return waitUntilAssigned(ctx, connection)
	}
	volume, err := connection.OpenVolume(ctx, config.DefaultVolume)
	if errors.Is(err, errcode.NotFound) {
		if err = connection.CreateVolume(ctx, config.DefaultVolume); err == nil {
			volume, err = connection.OpenVolume(ctx, config.DefaultVolume)
		}
	}
	if err != nil {
		return err
	}
	_, handle, err := volume.CreateUnlinked(ctx, namespace.NewInode{Mode: 0o600})
	if errors.Is(err, errcode.NoSpace) {
		return nil // A full cluster has to stay up, so that files can be deleted.
	} else if err != nil {
		return err
	}
	handle.Close()
	return nil
}

// start starts a node unless it is running.
func (c *Cluster) start(id string) error {
	return c.update(func() error {
		node, err := c.findNode(id)
		if err != nil || c.IsRunning(id) {
			return err
		}
		if err := c.startProcess(node); err != nil {
			return fmt.Errorf("start node %s: %w", id, err)
		}
		return nil
	})
}

func (c *Cluster) startProcess(node *Node) error {
	lock, err := openLocked(c.getNodePath(node.ID, processLockName))
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := os.OpenFile(c.GetLogPath(node.ID), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.options.Executable, node.Role, "--config", c.getNodePath(node.ID, deployment.ServerConfigName))
	command.Dir, command.Stdout, command.Stderr, command.ExtraFiles = c.options.Directory, log, log, []*os.File{lock}
	command.Env = slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", c.getThreadCount(node))}, os.Environ(),
		[]string{process.RuntimeDirectoryVariable + "=" + filepath.Join(c.options.Directory, runtimeDirectoryName)}, c.options.Environment)
	command.SysProcAttr = getProcessAttributes(c.options.Attached)
	if c.options.Attached {
		command.Args = append(command.Args, "--exit-on-stdin-close")
		if _, err := command.StdinPipe(); err != nil { // Wait keeps it open.
			return err
		}
	}
	if err := command.Start(); err != nil {
		return err
	}
	node.PID = command.Process.Pid
	go command.Wait() //nolint:errcheck // This only reaps the process; its log has the cause of an exit.
	return nil
}

// getThreadCount returns a node's share of this machine's CPUs: half go to each role. Nodes that each
// assume they have every CPU lose a quarter of their throughput to spinning and preemption
// (journal/single-machine.md).
func (c *Cluster) getThreadCount(node *Node) int {
	peerCount := len(filterNodes(c.nodes, node.Role))
	return max(2, (runtime.GOMAXPROCS(0)/2+peerCount-1)/peerCount)
}

// signal sends signals to a node's process if it has one.
func (c *Cluster) signal(id string, signals ...os.Signal) error {
	return c.withLock(func() error {
		node, err := c.findNode(id)
		if err != nil || node.PID <= 0 {
			return err
		}
		// Finding the process before checking the lock pins its identity where pidfds exist.
		process, err := os.FindProcess(node.PID)
		if err != nil {
			return err
		}
		defer process.Release() //nolint:errcheck // It cannot fail on Unix.
		if !c.IsRunning(id) {
			return nil
		}
		for _, signal := range signals {
			if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
				return fmt.Errorf("signal node %s (PID %d): %w", id, node.PID, err)
			}
		}
		return nil
	})
}

func (c *Cluster) terminate(id string, signals ...os.Signal) error {
	if err := c.signal(id, signals...); err != nil {
		return err
	}
	for deadline := time.Now().Add(stopTimeout); c.IsRunning(id); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("node %s is still running %v after signal %q", id, stopTimeout, signals[0])
		}
	}
	return nil
}

// crashPattern matches the first line of the runtime's report of a crash, whose last line says nothing.
var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*$`)

func (c *Cluster) describeExit(id string) error {
	log, _ := os.ReadFile(c.GetLogPath(id))
	log = bytes.TrimSpace(log)
	if cause := crashPattern.Find(log[max(0, bytes.LastIndex(log, []byte("\ntime="))):]); cause != nil {
		return fmt.Errorf("node %s crashed; %s has: %s", id, c.GetLogPath(id), cause)
	}
	return fmt.Errorf("node %s exited; %s ends with: %s", id, c.GetLogPath(id), log[bytes.LastIndexByte(log, '\n')+1:])
}

// forEachNode calls function for all nodes in parallel.
func forEachNode(nodes []Node, function func(id string) error) error {
	results := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { results[index] = function(node.ID) })
	}
	group.Wait()
	return errors.Join(results...)
}
