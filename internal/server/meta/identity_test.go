package meta_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

var identitySeedCount = flag.Uint64("identity-seeds", 2, "seeds of TestNoSingleServerDamagesTheOthers")

const (
	identityPath = simcluster.DataDirectory + "/identity"
	membersPath  = simcluster.DataDirectory + "/members"
)

// identityTest is a cluster with files, whose metadata servers can start with wrong disks and configurations.
type identityTest struct {
	*testing.T
	cluster *simcluster.Cluster
	random  *rand.Rand
	volume  *client.Volume
	files   []format.FileID
	// overrides changes the configuration of the named servers.
	overrides map[string]func(*meta.Config)
}

func startIdentityTest(t *testing.T, seed uint64, metaCount int) *identityTest {
	test := &identityTest{T: t, random: rand.New(rand.NewPCG(seed, 1)), overrides: map[string]func(*meta.Config){}}
	test.cluster = simcluster.Start(t, simcluster.Options{Seed: seed, MetaCount: metaCount, StorageCount: 3, ConfigureMeta: func(config *meta.Config) {
		if override := test.overrides[config.Name]; override != nil {
			override(config)
		}
	}})
	test.volume = test.cluster.OpenVolume("writer")
	test.addFiles(4)
	return test
}

func getFileContents(index int) []byte { return fmt.Appendf(nil, "contents of file %d", index) }

func (t *identityTest) addFiles(count int) {
	for range count {
		info, err := t.volume.Create(t.Context(), format.RootID, fmt.Sprint(len(t.files)), namespace.NewInode{Data: getFileContents(len(t.files))})
		require.NoError(t, err)
		t.files = append(t.files, info.ID)
	}
}

func (t *identityTest) waitUntilHealthy() {
	o := newOperator(t.T, t.cluster)
	o.waitForStatus((*wire.ClusterStatus).GetHealthy)
	require.NoError(t, o.Close())
}

// requireIntact reads every file through a new client, and requires that no server has stopped.
func (t *identityTest) requireIntact() {
	t.waitUntilHealthy()
	volume := t.cluster.OpenVolume("reader")
	for index, file := range t.files {
		info, err := volume.Lookup(t.Context(), format.RootID, fmt.Sprint(index))
		require.NoError(t, err)
		require.Equal(t, file, info.ID)
		contents := make([]byte, len(getFileContents(index)))
		_, err = volume.ReadAt(t.Context(), file, contents, 0)
		require.NoError(t, err)
		require.Equal(t, getFileContents(index), contents)
	}
	for _, node := range t.cluster.GetNodes() {
		require.Empty(t, node.Failed(), node.Name)
	}
}

// newForeignDisks returns the metadata disks of a cluster with the same names, higher terms and a newer topology.
func newForeignDisks(t *testing.T, seed uint64, metaCount int) (disks []*vfs.MemFS) {
	other := startIdentityTest(t, seed, metaCount)
	for range 6 {
		other.addFiles(2)
		for _, node := range other.cluster.Meta {
			node.Stop()
		}
		for _, node := range other.cluster.Meta {
			node.Start()
		}
	}
	if metaCount > 1 {
		newOperator(t, other.cluster).addShards(3)
	}
	for _, node := range other.cluster.Meta {
		if other.random.IntN(2) == 0 {
			node.Stop()
		}
	}
	other.cluster.CrashAll()
	for _, node := range other.cluster.Meta {
		disks = append(disks, node.Disk)
	}
	return disks
}

func (t *identityTest) cloneDisk(source *vfs.MemFS) *vfs.MemFS {
	return source.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: t.random})
}

func readWholeFile(t require.TestingT, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	return contents
}

func readTree(t require.TestingT, fs vfs.FS, directory string) map[string]string {
	tree := map[string]string{}
	names, _ := fs.List(directory) // A missing directory is an empty one.
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		if require.NoError(t, err); info.IsDir() {
			tree[name] = fmt.Sprint(readTree(t, fs, path))
		} else {
			tree[name] = string(readWholeFile(t, fs, path))
		}
	}
	return tree
}

func (t *identityTest) rewriteFile(fs vfs.FS, path string, modify func([]byte) []byte) {
	require.NoError(t, disk.WriteFile(fs, fs.PathDir(path), fs.PathBase(path), modify(readWholeFile(t, fs, path))))
}

// downgradeDisk removes what the releases below feature level 2 do not write.
func (t *identityTest) downgradeDisk(fs vfs.FS) {
	const checksumSize = 5
	require.NoError(t, fs.Remove(identityPath))
	t.rewriteFile(fs, membersPath, func(contents []byte) []byte { return contents[checksumSize:] })
}

// misfit gives a stopped server a disk or configuration that does not belong to it.
type misfit struct {
	name string
	// cause is part of the refusal.
	cause string
	// isDiskOpened is set if the cause shows only after the database is open.
	isDiskOpened bool
	apply        func(*simcluster.Node)
}

func (t *identityTest) listMisfits(foreignDisks []*vfs.MemFS, singleServerDisk *vfs.MemFS) []misfit {
	useForeignDisk := func(node *simcluster.Node) { node.Disk = t.cloneDisk(foreignDisks[slices.Index(t.cluster.Meta, node)]) }
	flipBit := func(path string) func(*simcluster.Node) {
		return func(node *simcluster.Node) {
			t.rewriteFile(node.Disk, path, func(contents []byte) []byte {
				contents[t.random.IntN(len(contents))] ^= 1 << t.random.IntN(8)
				return contents
			})
		}
	}
	// configure also empties the disk, and runs 'meta init' on it in half of the cases.
	configure := func(modify func(*meta.Config)) func(*simcluster.Node) {
		return func(node *simcluster.Node) {
			node.Disk = vfs.NewCrashableMem()
			t.overrides[node.Name] = modify
			if t.random.IntN(2) == 0 {
				node.Initialize()
			}
		}
	}
	listOnlySelf := func(config *meta.Config) {
		config.Members = slices.DeleteFunc(slices.Clone(config.Members), func(member consensus.Member) bool { return member.Name != config.Name })
	}
	return []misfit{
		{name: "disk of another cluster", cause: "belongs to cluster", apply: useForeignDisk},
		{name: "older release's disk of another cluster", cause: "belongs to cluster", isDiskOpened: true, apply: func(node *simcluster.Node) {
			useForeignDisk(node)
			t.downgradeDisk(node.Disk)
		}},
		{name: "own identity file on another cluster's disk", cause: "its data belongs to cluster", isDiskOpened: true, apply: func(node *simcluster.Node) {
			identity := readWholeFile(t, node.Disk, identityPath)
			useForeignDisk(node)
			t.rewriteFile(node.Disk, identityPath, func([]byte) []byte { return identity })
		}},
		{name: "disk of a peer", cause: "belongs to metadata server", apply: func(node *simcluster.Node) {
			node.Disk = t.selectOther(node).CopyDisk()
		}},
		{name: "damaged membership file", cause: "members is damaged", apply: flipBit(membersPath)},
		{name: "damaged identity file", cause: "identity is damaged", apply: flipBit(identityPath)},
		{name: "other founders", cause: "the cluster was created with the metadata servers", apply: configure(func(config *meta.Config) {
			config.Members = slices.Clone(config.Members)
			switch {
			case len(config.Members) == 3:
				config.Members = append(config.Members, consensus.Member{Name: "a", Address: "a:1"}, consensus.Member{Name: "b", Address: "b:1"})
			case config.Name <= "meta3":
				config.Members = config.Members[:3]
			default:
				config.Members = config.Members[2:]
			}
		})},
		{name: "other shard count", cause: "the cluster's layout is", apply: configure(func(config *meta.Config) { config.ShardCount++ })},
		{name: "other replica count", cause: "the cluster's layout is", apply: configure(func(config *meta.Config) { config.ReplicaCount = 3 })},
		{name: "cluster of one server", cause: "configured as the only metadata server", isDiskOpened: true, apply: func(node *simcluster.Node) {
			node.Disk, t.overrides[node.Name] = t.cloneDisk(singleServerDisk), listOnlySelf
			if node.Name != "meta1" {
				node.Disk = vfs.NewCrashableMem()
				node.Initialize()
			}
		}},
	}
}

func (t *identityTest) selectOther(node *simcluster.Node) *simcluster.Node {
	count := len(t.cluster.Meta)
	return t.cluster.Meta[(slices.Index(t.cluster.Meta, node)+1+t.random.IntN(count-1))%count]
}

// runMisfit starts one server with m, either in a healthy cluster or during other faults, and then repairs it.
func (t *identityTest) runMisfit(m misfit, isClusterHealthy bool) {
	node := t.cluster.Meta[t.random.IntN(len(t.cluster.Meta))]
	t.Logf("%s: %s, in a healthy cluster: %v", node.Name, m.name, isClusterHealthy)
	node.Crash()
	ownDisk := t.cloneDisk(node.Disk)
	m.apply(node)
	t.addFiles(1)

	var others []*simcluster.Node
	if !isClusterHealthy {
		others = slices.DeleteFunc(t.cluster.GetNodes(), func(other *simcluster.Node) bool { return other == node })
		t.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		for _, other := range others {
			other.Crash()
		}
		// A second server of five may lose its disk. It must not take the first cluster ID that it sees.
		if len(t.cluster.Meta) == 5 {
			t.selectOther(node).Disk = vfs.NewCrashableMem()
		}
	}
	before := readTree(t, node.Disk, simcluster.DataDirectory)
	err := node.TryStart()
	for _, other := range others {
		other.Start()
		time.Sleep(time.Duration(t.random.IntN(1500)) * time.Millisecond)
	}
	time.Sleep(10 * time.Second)

	if node.IsRunning() && len(node.Failed()) > 0 {
		err = <-node.Failed()
	}
	require.ErrorContains(t, err, m.cause)
	require.Contains(t, []errcode.Code{errcode.InvalidArgument, errcode.Corrupt}, errcode.GetCode(err))
	if isClusterHealthy && !m.isDiskOpened {
		require.Equal(t, before, readTree(t, node.Disk, simcluster.DataDirectory))
	}
	if isClusterHealthy {
		t.addFiles(2)
	}

	node.Crash()
	delete(t.overrides, node.Name)
	if node.Disk = ownDisk; t.random.IntN(2) == 0 {
		node.Disk = vfs.NewCrashableMem()
	}
	node.Start()
	t.requireIntact()
}

func TestNoSingleServerDamagesTheOthers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range *identitySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				metaCount := 3 + 2*int(seed%2)
				foreignDisks, singleServerDisk := newForeignDisks(t, seed, metaCount), newForeignDisks(t, seed, 1)[0]
				test := startIdentityTest(t, seed, metaCount)
				test.waitUntilHealthy()
				for _, m := range test.listMisfits(foreignDisks, singleServerDisk) {
					test.runMisfit(m, true)
					test.runMisfit(m, false)
				}
				m := test.discardTopology()
				for _, isClusterHealthy := range []bool{true, false, false} {
					test.runMisfit(m, isClusterHealthy)
				}
			})
		})
	}
}

// The new servers have no cluster ID yet, and must not take that of the one with the old disk.
func TestNewClusterDoesNotAdoptOldDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startIdentityTest(t, 0, 3)
		test.cluster.CrashAll()
		oldNode := test.cluster.Meta[2]
		startNewNode := func(node *simcluster.Node) {
			node.Disk = vfs.NewCrashableMem()
			node.Initialize()
			node.Start()
		}
		oldNode.Start()
		startNewNode(test.cluster.Meta[0])
		startNewNode(test.cluster.Meta[1])
		time.Sleep(10 * time.Second)
		status := test.cluster.Meta[0].GetServer().(*meta.Server).GetConsensusStatus()
		require.Contains(t, status.RejoinBlocker, "metadata server meta3 belongs to cluster")
		require.Zero(t, status.Groups[0].Term)

		oldNode.Crash()
		startNewNode(oldNode)
		_, err := test.cluster.Dial("new client", nil).OpenVolume(t.Context(), simcluster.VolumeName)
		require.ErrorIs(t, err, errcode.NotFound)
		_, err = test.volume.Lookup(t.Context(), format.RootID, "0")
		require.ErrorContains(t, err, "belongs to cluster", "a client of the old cluster")
	})
}

// After a crash, the database of a young cluster is empty and only the log has the ID.
func TestDisksOfOlderReleaseGetTheirClusterID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startIdentityTest(t, 0, 3)
		test.waitUntilHealthy()
		test.cluster.Meta[0].Stop()
		for _, node := range test.cluster.Meta {
			node.Crash()
			test.downgradeDisk(node.Disk)
		}
		for _, node := range test.cluster.Meta {
			node.Start()
		}
		test.requireIntact()

		node := test.cluster.Meta[1]
		node.Crash()
		test.rewriteFile(node.Disk, membersPath, func(contents []byte) []byte { return contents[:len(contents)-1] })
		require.ErrorContains(t, node.TryStart(), "members is damaged")
	})
}
