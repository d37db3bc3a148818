package simcluster

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/server/witness"
	"github.com/blindfs/blindfs/internal/verify/badsector"
)

// Node is a metadata or storage server.
type Node struct {
	// Name is also the node's host in Cluster.Net.
	Name string
	// Disk can be replaced while the node is down, with an empty one or a result of CopyDisk.
	Disk *vfs.MemFS
	// BadSectors apply to the files of a storage server.
	BadSectors badsector.Set

	cluster *Cluster
	role    rpc.Role
	server  server
	// memory is lost in a crash of the machine.
	memory      *witness.Memory
	faults      diskFaults
	driveFault  atomic.Pointer[driveFault]
	clockOffset atomic.Int64
}

type server interface {
	Close() error
	Failed() <-chan error
}

// GetAddress returns the address that the node listens on.
func (n *Node) GetAddress() string { return n.Name + ":1" }

// IsRunning reports whether the node was started and has not crashed since.
func (n *Node) IsRunning() bool { return n.server != nil }

// Failed delivers the error with which a running node stopped itself.
func (n *Node) Failed() <-chan error { return n.server.Failed() }

// Start starts the node on its disk, unless it is running.
func (n *Node) Start() { require.NoError(n.cluster.t, n.TryStart(), "start %s", n.Name) }

// Initialize prepares the empty disk of a metadata server, as 'meta init' does.
func (n *Node) Initialize() { require.NoError(n.cluster.t, meta.Initialize(n.newMetaConfig())) }

// TryStart is Start for a node that may refuse its disk or configuration.
func (n *Node) TryStart() error {
	if n.IsRunning() {
		return nil
	}
	n.memory = cmp.Or(n.memory, &witness.Memory{})
	var started server
	var err error
	if n.role == rpc.RoleMeta {
		started, err = meta.Start(n.newMetaConfig())
	} else {
		started, err = storage.Start(n.newStorageConfig())
	}
	if err == nil {
		n.server = started
	}
	return err
}

// Crash cuts the power of the node at once, unless it is down. Its disk keeps a random part of the unsynced writes.
func (n *Node) Crash() { crashNodes(n) }

// CrashAll crashes all servers at one instant.
func (c *Cluster) CrashAll() { crashNodes(c.GetNodes()...) }

func crashNodes(nodes ...*Node) {
	nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return !n.IsRunning() })
	for _, n := range nodes {
		// A node that could still send would acknowledge syncs that the copy lacks.
		n.cluster.Net.Crash(n.Name)
		n.Disk = n.CopyDisk()
	}
	for _, n := range nodes {
		_ = n.server.Close() // It only frees memory, because the old disk is discarded.
		n.server, n.memory = nil, nil
	}
}

// Kill ends the process of a running node at once. Its machine keeps the unsynced writes and the runtime directory.
func (n *Node) Kill() {
	n.cluster.Net.Crash(n.Name)
	n.memory = n.memory.Clone()
	n.Disk = n.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: n.cluster.random})
	_ = n.server.Close()
	n.server = nil
}

// Reboot erases the runtime directory of a node that is down.
func (n *Node) Reboot() { n.memory = nil }

// Stop shuts a running node down cleanly.
func (n *Node) Stop() {
	require.NoError(n.cluster.t, n.server.Close(), "stop %s", n.Name)
	n.cluster.Net.Crash(n.Name)
	n.server = nil
}

// SetClockOffset makes the node's wall clock differ from the true time by offset.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset.Store(int64(offset)) }

func (n *Node) readWallClock() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) }

// CopyDisk returns the disk as a crash at this instant could leave it.
func (n *Node) CopyDisk() *vfs.MemFS {
	random := n.cluster.random
	return n.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
}

func (n *Node) newNetwork() rpc.Network {
	network := n.cluster.Net.NewHost(n.Name, rpc.Peer{Role: n.role, Name: n.Name})
	options := n.cluster.options
	if options.Observe == nil && options.FeatureLevel == 0 {
		return network
	}
	return rpc.ObserveRequests(network, func(caller rpc.Peer, methodName string, request rpc.Message) {
		if options.FeatureLevel != 0 {
			n.cluster.checkReleasedFields(caller, methodName, request)
		}
		if options.Observe != nil {
			options.Observe(n, caller, request)
		}
	})
}

func (n *Node) newMetaConfig() meta.Config {
	options := n.cluster.options
	config := meta.Config{
		Name:                n.Name,
		Members:             n.cluster.members,
		AddedMembers:        n.cluster.addedMembers,
		ShardCount:          2,
		PlacementGroupCount: 8,
		FS:                  faultyFS{n.Disk, &n.faults},
		WallClock:           n.readWallClock,
		Memory:              n.memory,
		Directory:           DataDirectory,
		Network:             n.newNetwork(),
		Logger:              options.Logger.With("host", n.Name),
		MemoryBytes:         4 << 20,
		LogSegmentBytes:     256 << 10,
		Cluster:             cluster.Options{StorageServerCount: options.StorageCount},
	}
	if options.FeatureLevel != 0 {
		config.Cluster.MaxFeatureLevel = &options.FeatureLevel
	}
	if options.ConfigureMeta != nil {
		options.ConfigureMeta(&config)
	}
	return config
}

func (n *Node) newStorageConfig() storage.Config {
	options := n.cluster.options
	config := storage.Config{
		Name:          n.Name,
		ListenAddress: n.GetAddress(),
		MetaAddresses: n.cluster.GetMetaAddresses(),
		FS:            errorfs.Wrap(faultyFS{n.BadSectors.Wrap(n.Disk), &n.faults}, errorfs.InjectorFunc(n.injectDriveError)),
		WallClock:     n.readWallClock,
		Memory:        n.memory,
		Network:       n.newNetwork(),
		Logger:        options.Logger.With("host", n.Name),
		CacheBytes:    4 << 20,
		SegmentSize:   2 << 20,
	}
	for index := range max(options.DriveCount, 1) {
		config.Directories = append(config.Directories, GetDriveDirectory(index))
	}
	if options.ConfigureStorage != nil {
		options.ConfigureStorage(&config)
	}
	return config
}

// GetServer returns the node's *meta.Server or *storage.Server, or nil while it is down.
func (n *Node) GetServer() any { return n.server }
