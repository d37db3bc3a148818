package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const volumeName = "matter"

// fixture is a volume in a source cluster, and a target cluster with another layout.
type fixture struct {
	*client.Volume
	t              *testing.T
	ctx            context.Context
	source, target *simcluster.Cluster
	member         *client.Client
	random         *rand.ChaCha8
	// observer sees the requests that the source's servers receive.
	observer atomic.Pointer[func(rpc.Message)]
}

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, ctx: t.Context(), random: rand.NewChaCha8([32]byte{})}
		f.observer.Store(new(func(rpc.Message) {}))
		f.source = simcluster.Start(t, simcluster.Options{
			MetaCount: 1, StorageCount: 3,
			ConfigureMeta: func(config *meta.Config) {
				config.UnlinkGracePeriod, config.PollInterval = 10*time.Millisecond, 50*time.Millisecond
			},
			Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) { (*f.observer.Load())(request) },
		})
		f.target = simcluster.Start(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.PlacementGroupCount = 3, 5 }})
		f.member = f.source.Dial("member", nil)
		require.NoError(t, f.member.CreateVolume(f.ctx, volumeName))
		var err error
		f.Volume, err = f.member.OpenVolume(f.ctx, volumeName)
		require.NoError(t, err)
		test(t, f)
	})
}

func dialWithoutKeys(cluster *simcluster.Cluster, host string) *client.Client {
	return cluster.Dial(host, func(config *client.Config) {
		*config = client.Config{MetaAddresses: config.MetaAddresses, Network: config.Network}
	})
}

func (f *fixture) newData(size int) []byte {
	data := make([]byte, size)
	_, _ = f.random.Read(data)
	return data
}

func (f *fixture) create(parent format.FileID, name string, inode namespace.NewInode) format.FileID {
	info, err := f.Create(f.ctx, parent, name, inode)
	require.NoError(f.t, err)
	return info.ID
}

func (f *fixture) writeBackup() []byte { return f.writeSnapshot("", "") }

// dialTarget connects to the target cluster with the keys of the source's member.
func (f *fixture) dialTarget(host string) *client.Client {
	original := f.source.NewClientConfig("keys")
	return f.target.Dial(host, func(config *client.Config) {
		config.Identity, config.Trust = original.Identity, original.Trust
	})
}

func (f *fixture) openRestored() (*client.Volume, error) {
	return f.dialTarget("member").OpenVolume(f.ctx, volumeName)
}

// confirmMembers makes the restored volume writable.
func (f *fixture) confirmMembers() {
	require.NoError(f.t, backup.ConfirmMembers(f.ctx, f.dialTarget("owner"), volumeName, func([]*wire.Approval) error { return nil }))
}

func (f *fixture) restore(stream []byte) *client.Volume {
	_, err := backup.Restore(f.ctx, dialWithoutKeys(f.target, "restore"), bytes.NewReader(stream))
	require.NoError(f.t, err)
	restored, err := f.openRestored()
	require.NoError(f.t, err)
	return restored
}

// node is everything that a member can learn about one path.
type node struct {
	namespace.Info
	extendedAttributes map[string][]byte
	data               []byte
}

func (f *fixture) readTree(volume *client.Volume) map[string]node {
	nodes := map[string]node{}
	var visit func(path string, id format.FileID)
	visit = func(path string, id format.FileID) {
		info, err := volume.Stat(f.ctx, id)
		require.NoError(f.t, err)
		info.ChangeIndex = 0 // It is a position in one cluster's Raft log.
		n := node{Info: info}
		n.extendedAttributes, err = volume.GetExtendedAttributes(f.ctx, id)
		require.NoError(f.t, err)
		if info.Mode.IsRegular() {
			n.data = make([]byte, info.Size)
			_, err := volume.ReadAt(f.ctx, id, n.data, 0)
			require.NoError(f.t, err)
		}
		if nodes[path] = n; info.Mode.IsDir() {
			for cursor, more := []byte(nil), true; more; more = cursor != nil {
				var entries []namespace.Entry
				entries, cursor, err = volume.ReadDirectory(f.ctx, id, cursor)
				require.NoError(f.t, err)
				for _, entry := range entries {
					visit(path+"/"+entry.Name, entry.Info.ID)
				}
			}
		}
	}
	visit("", format.RootID)
	return nodes
}

func (f *fixture) requireEqualTrees(restored *client.Volume) {
	expected, actual := f.readTree(f.Volume), f.readTree(restored)
	require.Len(f.t, actual, len(expected))
	for path, n := range expected {
		require.Equal(f.t, n.Info, actual[path].Info, path)
		require.Equal(f.t, n.extendedAttributes, actual[path].extendedAttributes, path)
		require.True(f.t, bytes.Equal(n.data, actual[path].data), path)
	}
}

func getVolumeID(t *testing.T, c *client.Client) uint64 {
	volume, err := metaclient.Call(t.Context(), c.Meta(), format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: volumeName})
	require.NoError(t, err)
	return volume.Id
}

func getQuota(t *testing.T, c *client.Client) []uint64 {
	quota, err := metaclient.Call(t.Context(), c.Meta(), format.ClusterGroup, wire.GetQuota, &wire.Quota{Volume: getVolumeID(t, c)})
	require.NoError(t, err)
	return []uint64{quota.UsedBlocks, quota.LimitBlocks}
}

func TestRestoreKeepsEverything(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		const secret = "a text that no backup may contain"
		directory := f.create(format.RootID, secret, namespace.NewInode{Mode: fs.ModeDir | 0o750})
		for index := range 70 {
			f.create(directory, fmt.Sprint(index), namespace.NewInode{Mode: 0o600, Data: []byte(secret)[:index%len(secret)]})
		}
		f.create(f.create(directory, "empty", namespace.NewInode{Mode: fs.ModeDir}), "link", namespace.NewInode{Mode: fs.ModeSymlink, Target: secret})
		large := f.create(format.RootID, "large", namespace.NewInode{Data: f.newData(5<<20 + 17)})
		require.NoError(t, f.member.RotateKey(f.ctx, volumeName))
		for offset := int64(0); offset < 2<<20; offset += 50_000 {
			require.NoError(t, f.WriteAt(f.ctx, large, []byte(secret), offset))
		}
		require.NoError(t, f.Truncate(f.ctx, large, 9<<20))
		_, err := f.Link(f.ctx, large, directory, "second name", false)
		require.NoError(t, err)
		require.NoError(t, f.SetExtendedAttribute(f.ctx, large, "user.note", []byte(secret), 0))
		for _, id := range []format.FileID{format.RootID, directory, large} {
			_, err = f.SetAttributes(f.ctx, id, namespace.AttributeChange{ModifyTime: new(time.Unix(1234567, 89))})
			require.NoError(t, err)
		}
		_, err = metaclient.Call(f.ctx, f.member.Meta(), format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: getVolumeID(t, f.member), LimitBlocks: 5000})
		require.NoError(t, err)

		stream := f.writeBackup()
		require.False(t, bytes.Contains(stream, []byte(secret[:12])))
		f.target.Net.SetFaults(simnet.Faults{MaxDelay: 5 * time.Millisecond, DuplicationRate: 0.05, ReorderRate: 0.05})
		restored := f.restore(stream)
		f.target.Net.SetFaults(simnet.Faults{})
		time.Sleep(time.Minute) // The servers collect whatever they take for garbage.
		f.requireEqualTrees(restored)
		require.Equal(t, getQuota(t, f.member), getQuota(t, dialWithoutKeys(f.target, "quota")))

		expected := f.readTree(restored)["/large"].data
		f.confirmMembers()
		require.NoError(t, restored.Truncate(f.ctx, large, 1000))
		require.NoError(t, restored.Truncate(f.ctx, large, 6<<20))
		require.True(t, bytes.Equal(append(expected[:1000], make([]byte, 6<<20-1000)...), f.readTree(restored)["/large"].data))

		require.NoError(t, backup.ConfirmMembers(f.ctx, dialWithoutKeys(f.target, "confirmer"), volumeName, func([]*wire.Approval) error { return nil }))
		for _, cluster := range []*simcluster.Cluster{f.source, f.target} {
			_, err = backup.Restore(f.ctx, dialWithoutKeys(cluster, "again"), bytes.NewReader(stream))
			require.ErrorIs(t, err, errcode.Exists)
		}
	})
}

func TestBackupOfVolumeInUse(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const tailOffset = 1 << 30
		var directories []format.FileID
		for parent := format.RootID; len(directories) < 10; directories = append(directories, parent) {
			parent = f.create(parent, "directory", namespace.NewInode{Mode: fs.ModeDir})
		}
		f.create(directories[9], "moving", namespace.NewInode{})
		rewritten := f.create(format.RootID, "rewritten", namespace.NewInode{})
		require.NoError(t, f.Truncate(f.ctx, rewritten, tailOffset+1))
		f.source.Net.SetFaults(simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		var writers sync.WaitGroup
		var isDone atomic.Bool
		writers.Go(func() {
			for value := byte(1); !isDone.Load(); value++ {
				assert.NoError(t, f.WriteAt(f.ctx, rewritten, []byte{value}, 0))
				assert.NoError(t, f.WriteAt(f.ctx, rewritten, []byte{value}, tailOffset))
			}
		})
		isRootListed := make(chan struct{})
		noteRootListed := sync.OnceFunc(func() { close(isRootListed) })
		f.observer.Store(new(func(request rpc.Message) {
			if export, ok := request.(*wire.ExportDirectoryRequest); ok && format.FileID(export.Directory) != format.RootID {
				noteRootListed()
			}
		}))
		writers.Go(func() {
			// The file moves from a directory that the backup has yet to list to one that it has listed.
			<-isRootListed
			assert.NoError(t, f.Rename(f.ctx, directories[9], "moving", format.RootID, "moving", 0))
		})
		stream := f.writeBackup()
		isDone.Store(true)
		writers.Wait()

		// In every generation, the first byte equals the last or is one ahead.
		restored, ends := f.restore(stream), make([]byte, 2)
		for index, offset := range []int64{0, tailOffset} {
			_, err := restored.ReadAt(f.ctx, rewritten, ends[index:index+1], offset)
			require.NoError(t, err)
		}
		require.NotZero(t, ends[0])
		require.LessOrEqual(t, ends[0]-ends[1], byte(1))
		f.confirmMembers()
		require.NoError(t, restored.Unlink(f.ctx, format.RootID, "rewritten"))
		require.Len(t, f.readTree(restored), 12)
	})
}

func TestRestoreResumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		for index := range 40 {
			f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: f.newData(100_000)})
		}
		stream := f.writeBackup()

		// The first attempt loses its input, and the second its machine, with puts that it has not mapped.
		_, err := backup.Restore(f.ctx, dialWithoutKeys(f.target, "first"), io.MultiReader(bytes.NewReader(stream[:len(stream)/4]), iotest.ErrReader(io.ErrClosedPipe)))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		second := dialWithoutKeys(f.target, "second")
		f.target.Net.SetHostFaults("second", simnet.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond})
		putCount := f.countPuts()
		secondContext, cancel := context.WithCancel(f.ctx)
		go func() {
			for f.countPuts() < putCount+30 {
				time.Sleep(time.Millisecond)
			}
			f.target.Net.Crash("second")
			cancel()
		}()
		_, err = backup.Restore(secondContext, second, bytes.NewReader(stream))
		require.Error(t, err)

		_, err = f.openRestored()
		require.ErrorIs(t, err, errcode.NotFound)
		_, err = backup.Restore(f.ctx, dialWithoutKeys(f.target, "other"), bytes.NewReader(f.writeBackup()))
		require.ErrorContains(t, err, "another backup")

		restored := f.restore(stream)
		time.Sleep(time.Minute)
		f.requireEqualTrees(restored)
		status := f.getStatus(f.target)
		require.True(t, status.Healthy, status.Problems)
		require.EqualValues(t, 3*40*format.GetBlockCount(100_000)*format.SealedBlockSize, status.StoredBytes)
	})
}

func (f *fixture) getStatus(cluster *simcluster.Cluster) *wire.ClusterStatus {
	status, err := metaclient.Call(f.ctx, dialWithoutKeys(cluster, "status").Meta(), format.ClusterGroup, wire.GetStatus, &wire.Empty{})
	require.NoError(f.t, err)
	return status
}

func (f *fixture) countPuts() (count int64) {
	for _, node := range f.target.Storage {
		count += node.GetServer().(*storage.Server).GetStoreStats().FragmentCount
	}
	return count
}

func TestAbandonFreesTheSpace(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(2 << 20)})
		stream, operator := f.writeBackup(), dialWithoutKeys(f.target, "restore")
		require.ErrorIs(t, backup.Abandon(f.ctx, dialWithoutKeys(f.source, "operator"), bytes.NewReader(stream)), errcode.Conflict)
		_, err := backup.Restore(f.ctx, operator, bytes.NewReader(stream[:len(stream)-1]))
		require.ErrorContains(t, err, "incomplete")
		require.NotZero(t, f.getStatus(f.target).StoredBytes)

		require.NoError(t, backup.Abandon(f.ctx, operator, bytes.NewReader(stream)))
		require.NoError(t, operator.Close())
		time.Sleep(time.Minute)
		require.Zero(t, f.getStatus(f.target).StoredBytes)
		f.requireEqualTrees(f.restore(stream))
	})
}
