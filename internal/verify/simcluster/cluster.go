// Package simcluster runs a whole cluster in one process: the real servers and clients, on an
// in-memory network and on disks that lose unsynced writes in a crash. Inside a testing/synctest
// bubble its clock is virtual as well. Only tests import it.
package simcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// VolumeName is the volume that every cluster starts with.
const VolumeName = "default"

// DataDirectory is where every server keeps its files on its disk.
const DataDirectory = "/data"

// Options configures a Cluster. The zero value gives 3 metadata and 4 storage servers.
type Options struct {
	Seed                    uint64
	MetaCount, StorageCount int
	// DriveCount is the number of drives of each storage server. The default is 1.
	DriveCount int
	// ConfigureMeta and ConfigureStorage can adjust a server's configuration at each start.
	ConfigureMeta    func(*meta.Config)
	ConfigureStorage func(*storage.Config)
	Logger           *slog.Logger
	// AreClientsDistant makes clients use the relay whatever their round-trip time.
	AreClientsDistant bool
	// FeatureLevel, if not 0, keeps the cluster at that released level, as during a rolling upgrade, and fails the test for
	// each method and field in a client's request that the release of that level would refuse.
	FeatureLevel uint32
	// IgnoresCase creates the volume with naming.Unicode15, once the cluster has its feature level.
	IgnoresCase bool
	// Observe, if set, sees every request that a server receives. It is called concurrently.
	Observe func(server *Node, caller rpc.Peer, request rpc.Message)
	// Primary makes the cluster an empty one of the same organization, on the same network. Its servers' names start with "standby-".
	Primary *Cluster
	// NamePrefix replaces "standby-", for a third cluster on the network.
	NamePrefix string
}

// Cluster is a running cluster. Its methods fail the test on an error. One goroutine at a time may
// start and stop servers.
type Cluster struct {
	Net *simnet.Net
	// ID is the cluster ID, which a pool must announce before it opens a session or a volume.
	ID uint64
	// Meta holds the servers meta1, meta2 and so on, and Storage holds storage1, storage2 and so on.
	Meta, Storage []*Node

	t                     testing.TB
	options               Options
	random                *rand.Rand
	members, addedMembers []consensus.Member
	identity              *keyring.Identity
	trust                 keyring.Trust
	namePrefix            string
	unreleasedFields      sync.Map

	mutex   sync.Mutex
	clients []*client.Client
}

// Run calls test with a new cluster in a synctest bubble.
func Run(t *testing.T, options Options, test func(t *testing.T, cluster *Cluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, Start(t, options)) })
}

// Start starts a cluster and creates its volume. The test's cleanup stops it.
func Start(t testing.TB, options Options) *Cluster {
	options.MetaCount, options.StorageCount = cmp.Or(options.MetaCount, 3), cmp.Or(options.StorageCount, 4)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c := &Cluster{Net: simnet.New(options.Seed), t: t, options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	t.Cleanup(c.stop)
	var err error
	c.identity, _, c.trust, err = keyring.NewOrganization()
	require.NoError(t, err)
	if primary := options.Primary; primary != nil {
		c.Net, c.identity, c.trust, c.namePrefix = primary.Net, primary.identity, primary.trust, cmp.Or(options.NamePrefix, "standby-")
	}

	for index := range options.MetaCount {
		node := c.newNode(fmt.Sprint("meta", index+1), rpc.RoleMeta)
		c.Meta, c.members = append(c.Meta, node), append(c.members, consensus.Member{Name: node.Name, Address: node.GetAddress()})
	}
	for _, node := range c.Meta {
		require.NoError(t, meta.Initialize(node.newMetaConfig()))
		node.Start()
	}
	for range options.StorageCount {
		c.AddStorage()
	}
	administrator := c.Dial(c.namePrefix+"administrator", nil)
	if options.IgnoresCase {
		time.Sleep(10 * time.Second)
		require.NoError(t, administrator.CreateVolumeWithFolding(t.Context(), VolumeName, naming.Unicode15))
	} else if options.Primary == nil {
		require.NoError(t, administrator.CreateVolume(t.Context(), VolumeName))
	}
	c.ID = administrator.Meta().GetCachedCluster().Placement.ClusterId
	return c
}

// AddStorage starts one more storage server.
func (c *Cluster) AddStorage() *Node {
	node := c.newNode(fmt.Sprint("storage", len(c.Storage)+1), rpc.RoleStorage)
	c.Storage = append(c.Storage, node)
	node.Start()
	return node
}

// AddMeta starts one more metadata server, which waits until wire.AddMetaServer admits it.
func (c *Cluster) AddMeta() *Node {
	node := c.newNode(fmt.Sprint("meta", len(c.Meta)+1), rpc.RoleMeta)
	c.mutex.Lock()
	c.Meta, c.addedMembers = append(c.Meta, node), append(c.addedMembers, consensus.Member{Name: node.Name, Address: node.GetAddress()})
	c.mutex.Unlock()
	node.Start()
	return node
}

// GetNodes returns all servers.
func (c *Cluster) GetNodes() []*Node { return slices.Concat(c.Meta, c.Storage) }

// NewClientConfig returns the configuration of the administrator's client on a new host.
func (c *Cluster) NewClientConfig(host string) client.Config {
	return client.Config{
		MetaAddresses:    c.GetMetaAddresses(),
		Network:          c.Net.NewHost(host, rpc.Peer{Role: rpc.RoleClient, Name: "administrator"}),
		Identity:         c.identity,
		Trust:            c.trust,
		CacheBytes:       1 << 20,
		DistantRoundTrip: c.getDistantRoundTrip(),
		Logger:           c.options.Logger.With("host", host),
	}
}

func (c *Cluster) getDistantRoundTrip() time.Duration {
	if c.options.AreClientsDistant {
		return -1 // The round trip of a network without delays is 0.
	}
	return 0
}

// Dial returns a client on a new host, which the test's cleanup closes. configure may be nil.
func (c *Cluster) Dial(host string, configure func(*client.Config)) *client.Client {
	config := c.NewClientConfig(host)
	if configure != nil {
		configure(&config)
	}
	dialed, err := client.Dial(context.Background(), config)
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clients = append(c.clients, dialed)
	return dialed
}

// OpenVolume opens the volume through a client on a new host.
func (c *Cluster) OpenVolume(host string) *client.Volume {
	volume, err := c.Dial(host, nil).OpenVolume(context.Background(), VolumeName)
	require.NoError(c.t, err)
	return volume
}

// GetMetaAddresses returns the addresses of the metadata servers.
func (c *Cluster) GetMetaAddresses() (addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range slices.Concat(c.members, c.addedMembers) {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func (c *Cluster) newNode(name string, role rpc.Role) *Node {
	return &Node{Name: c.namePrefix + name, Disk: vfs.NewCrashableMem(), cluster: c, role: role}
}

func (c *Cluster) stop() {
	var closing sync.WaitGroup
	for _, dialed := range c.clients {
		closing.Go(func() { _ = dialed.Close() })
	}
	closing.Wait()
	c.CrashAll()
}
