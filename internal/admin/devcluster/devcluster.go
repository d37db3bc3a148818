// Package devcluster runs a cluster on one machine, each node as its own process on loopback.
//
// The directory is a deployment (see package deployment) plus cluster.json, which lists the nodes,
// and each node's server.log and process.lock. A node's process inherits an exclusive lock on its
// process.lock, so the lock is held exactly while the recorded PID is that node's; a reused PID is
// never signalled. Changes to cluster.json are serialized, also between processes.
package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2/maybe"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/process"
)

const (
	stateFileName       = "cluster.json"
	stateLockName       = "cluster.lock"
	defaultMetaCount    = 3
	defaultStorageCount = 6
	maxNodeCount        = 1000
)

// Options selects a cluster and says how to run its nodes.
type Options struct {
	Directory string
	// Executable is the blindfs binary.
	Executable string
	// MetaCount and StorageCount size a new cluster; zero selects 3 and 6. For an existing cluster
	// they must be zero or match it.
	MetaCount, StorageCount int
	// Layout applies to a new cluster.
	Layout deployment.Layout
	// PrimaryDirectory makes a new cluster one that can be the standby of that one. It gets no volume.
	PrimaryDirectory string
	// Attached makes the nodes exit when this process does.
	Attached bool
	// Environment holds NAME=value pairs that the nodes get in addition to this process's.
	Environment []string
}

// Node is an entry of cluster.json. PID is that of the node's most recent process, and is absent after Down.
type Node struct {
	ID             string `json:"id"`
	Role           string `json:"role"`
	PID            int    `json:"pid,omitempty"`
	Address        string `json:"address"`
	DataDirectory  string `json:"data_dir"`
	ProfileAddress string `json:"pprof_address"`
}

type state struct {
	Nodes []Node `json:"nodes"`
	// IsStandby says that the cluster was created as one.
	IsStandby bool `json:"standby,omitempty"`
}

// Cluster controls the nodes in a directory. It is safe for concurrent use.
type Cluster struct {
	options Options

	mutex     sync.Mutex
	nodes     []Node
	isStandby bool
}

func newCluster(options Options) (*Cluster, error) {
	if options.Directory == "" {
		return nil, errcode.New(errcode.InvalidArgument, "the cluster's directory is an empty string")
	}
	directory, err := filepath.Abs(options.Directory)
	options.Directory = directory
	return &Cluster{options: options}, err
}

// Open returns the existing cluster in options.Directory and starts nothing.
func Open(options Options) (*Cluster, error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err := c.load(); errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.NotFound, "%s has no %s; create a cluster with 'blindfs dev up'", c.options.Directory, stateFileName)
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

// Up creates the cluster unless it exists, starts the nodes that are not running, and returns once
// the default volume accepts writes. If that fails, it stops the nodes that it started.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.options.Directory, 0o700); err != nil {
		return nil, err
	}
	var ports portReservations
	defer ports.release()
	if err := c.update(func() error { return c.createOrCheck(&ports) }); err != nil {
		return nil, err
	}
	c.recordPorts()
	return c, c.startAll(ctx)
}

func (c *Cluster) createOrCheck(ports *portReservations) error {
	if len(c.nodes) == 0 {
		return c.create(ports)
	}
	for role, expected := range map[string]int{process.RoleMeta: c.options.MetaCount, process.RoleStorage: c.options.StorageCount} {
		if actual := len(filterNodes(c.nodes, role)); expected != 0 && expected != actual {
			return errcode.New(errcode.InvalidArgument, "the cluster in %s has %d %s nodes, not %d", c.options.Directory, actual, role, expected)
		}
	}
	return nil
}

func (c *Cluster) create(ports *portReservations) error {
	metaCount, storageCount := cmp.Or(c.options.MetaCount, defaultMetaCount), cmp.Or(c.options.StorageCount, defaultStorageCount)
	if min(metaCount, storageCount) < 1 || max(metaCount, storageCount) > maxNodeCount {
		return errcode.New(errcode.InvalidArgument, "%d meta and %d storage nodes requested, expected 1 to %d of each", metaCount, storageCount, maxNodeCount)
	}
	addresses, err := ports.findFreeAddresses(c.chooseHost(), 2*(metaCount+storageCount), nil)
	if err != nil {
		return err
	}
	var plans []deployment.NodePlan
	for pair := range slices.Chunk(addresses, 2) {
		plans = append(plans, deployment.NodePlan{Address: pair[0], ProfileAddress: pair[1]})
	}
	servers, err := deployment.Create(c.options.Directory, deployment.Plan{Meta: plans[:metaCount], Storage: plans[metaCount:], Layout: c.options.Layout, PrimaryDirectory: c.options.PrimaryDirectory})
	if err != nil {
		return err
	}
	c.isStandby = c.options.PrimaryDirectory != ""
	for _, server := range servers {
		if server.Role == process.RoleMeta {
			if err := server.InitializeMeta(); err != nil {
				return err
			}
		}
		c.nodes = append(c.nodes, describeServer(server))
	}
	return nil
}

func describeServer(server *process.Config) Node {
	return Node{ID: server.Name, Role: server.Role, Address: server.Address, DataDirectory: server.DataDirectory, ProfileAddress: server.ProfileAddress}
}

// AddStorage starts another storage node, and returns once the placement map lists it.
func (c *Cluster) AddStorage(ctx context.Context) (Node, error) {
	return c.addNode(ctx, deployment.AddStorage)
}

// AddMeta adds another metadata node to the running cluster, and starts it.
func (c *Cluster) AddMeta(ctx context.Context) (Node, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	connection, err := c.dial(ctx)
	if err != nil {
		return Node{}, err
	}
	defer connection.Close()
	return c.addNode(ctx, func(directory string, plan deployment.NodePlan) (*process.Config, error) {
		return deployment.AddMeta(ctx, connection.Meta(), connection.Config().Credentials, directory, plan)
	})
}

func (c *Cluster) addNode(ctx context.Context, create func(string, deployment.NodePlan) (*process.Config, error)) (node Node, err error) {
	var ports portReservations
	defer ports.release()
	err = c.update(func() error {
		addresses, err := ports.findFreeAddresses(c.chooseHost(), 2, c.nodes)
		if err != nil {
			return err
		}
		server, err := create(c.options.Directory, deployment.NodePlan{Address: addresses[0], ProfileAddress: addresses[1]})
		if err != nil {
			return err
		}
		node = describeServer(server)
		c.nodes = append(c.nodes, node)
		return nil
	})
	if err != nil {
		return Node{}, err
	}
	c.recordPorts()
	if err := c.Restart(ctx, node.ID); err != nil {
		return Node{}, err
	}
	if err := c.waitUntilRegistered(ctx, node.ID); err != nil {
		return Node{}, fmt.Errorf("node %s has not registered; see %s: %w", node.ID, c.GetLogPath(node.ID), err)
	}
	return c.GetNode(node.ID)
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.options.Directory }

// ConfigPath returns the path of the administrator's client.toml.
func (c *Cluster) ConfigPath() string { return deployment.GetClientConfigPath(c.options.Directory) }

// GetLogPath returns the file that collects a node's output.
func (c *Cluster) GetLogPath(id string) string { return c.getNodePath(id, "server.log") }

func (c *Cluster) getNodePath(id, name string) string {
	return filepath.Join(deployment.GetNodeDirectory(c.options.Directory, id), name)
}

// Nodes returns all nodes, in the order of their creation.
func (c *Cluster) Nodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// MetaNodes returns the metadata servers.
func (c *Cluster) MetaNodes() []Node { return filterNodes(c.Nodes(), process.RoleMeta) }

// StorageNodes returns the storage servers.
func (c *Cluster) StorageNodes() []Node { return filterNodes(c.Nodes(), process.RoleStorage) }

// GetNode returns the node with the given ID.
func (c *Cluster) GetNode(id string) (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node, err := c.findNode(id)
	if err != nil {
		return Node{}, err
	}
	return *node, nil
}

func filterNodes(nodes []Node, role string) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Role != role })
}

// findNode requires the mutex.
func (c *Cluster) findNode(id string) (*Node, error) {
	index := slices.IndexFunc(c.nodes, func(node Node) bool { return node.ID == id })
	if index < 0 {
		return nil, errcode.New(errcode.NotFound, "%s lists no node %q", filepath.Join(c.options.Directory, stateFileName), id)
	}
	return &c.nodes[index], nil
}

func (c *Cluster) load() error {
	path := filepath.Join(c.options.Directory, stateFileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var stored state
	if err := json.Unmarshal(text, &stored); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	for index := range stored.Nodes { // The directory may have been moved.
		stored.Nodes[index].DataDirectory = c.getNodePath(stored.Nodes[index].ID, deployment.DataDirectoryName)
	}
	c.nodes, c.isStandby = stored.Nodes, stored.IsStandby
	return nil
}

// withLock calls function with the current c.nodes, while no other process can change cluster.json.
func (c *Cluster) withLock(function func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lock := flock.New(filepath.Join(c.options.Directory, stateLockName))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if err := c.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return function()
}

// update is withLock, and then stores c.nodes. It does so after a failure too, which may follow
// the start of a process.
func (c *Cluster) update(change func() error) error {
	return c.withLock(func() error {
		changeErr := change()
		if len(c.nodes) == 0 {
			return changeErr
		}
		text, err := json.MarshalIndent(state{c.nodes, c.isStandby}, "", "  ")
		if err == nil {
			err = maybe.WriteFile(filepath.Join(c.options.Directory, stateFileName), append(text, '\n'), 0o644)
		}
		return errors.Join(changeErr, err)
	})
}
