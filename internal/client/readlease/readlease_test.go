package readlease_test

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const roundTrip = 30 * time.Millisecond

var metaHosts = []string{"meta1", "meta2", "meta3"}

// fixture has a distant holder and a nearby writer without leases. The clock is virtual and only the holder's link has a
// delay, so elapsed time counts round trips.
type fixture struct {
	*testing.T
	cluster                     *simcluster.Cluster
	administrator, holderClient *client.Client
	holder, writer              *client.Volume
	// wallClockOffset is added to the holder's wall clock.
	wallClockOffset   atomic.Int64
	leaseRequestCount atomic.Int64
	// lastCommit is the last commit of the holder, encoded.
	lastCommit atomic.Pointer[[]byte]
}

func runFixture(t *testing.T, shardCount uint32, test func(*fixture)) {
	t.Parallel()
	f := &fixture{}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = shardCount }, Observe: f.observeRequest}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		f.T, f.cluster, f.writer, f.administrator = t, cluster, cluster.OpenVolume("writer"), cluster.Dial("operator", nil)
		_, config := cluster.AddMember(f.administrator, simcluster.VolumeName, "holder", wire.Role_WRITER)
		cluster.Net.SetHostFaults("holder", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		config.WallClock = func() time.Time { return time.Now().Add(time.Duration(f.wallClockOffset.Load())) }
		f.holderClient = cluster.Dial("unused", func(dialed *client.Config) { *dialed = config })
		var err error
		f.holder, err = f.holderClient.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		clienttest.EnableReadLeases(f.holder)
		time.Sleep(10 * time.Second) // The leaders settle.
		test(f)
	})
}

func (f *fixture) observeRequest(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
	switch request := request.(type) {
	case *wire.AcquireReadLeasesRequest, *wire.RenewReadLeasesRequest:
		f.leaseRequestCount.Add(1)
	case *wire.CommitRequest:
		if request.OwnLeases != nil {
			f.lastCommit.Store(new(wire.MustMarshal(request)))
		}
	}
}

func measureDuration(call func()) time.Duration {
	start := time.Now()
	call()
	return time.Since(start)
}

// acquireLeases calls read, and requires that it is free a few round trips later.
func (f *fixture) acquireLeases(read func()) {
	f.Helper()
	read()
	time.Sleep(4 * roundTrip)
	require.Zero(f, measureDuration(read))
}

func (f *fixture) requireContents(id format.FileID, expected string) {
	f.Helper()
	buffer := make([]byte, 100)
	byteCount, err := f.holder.ReadAt(f.Context(), id, buffer, 0)
	require.NoError(f, err)
	require.Equal(f, expected, string(buffer[:byteCount]))
}

func (f *fixture) createLeasedFile() format.FileID {
	id := clienttest.CreateFile(f.T, f.writer, []byte("old"))
	f.acquireLeases(func() { f.requireContents(id, "old") })
	return id
}

// overwriteFile returns how long the writer took.
func (f *fixture) overwriteFile(id format.FileID) time.Duration {
	return measureDuration(func() { require.NoError(f, f.writer.WriteAt(f.Context(), id, []byte("new"), 0)) })
}

func (f *fixture) findShardLeader() *simcluster.Node {
	status, err := metaclient.Call(f.Context(), f.administrator.Meta(), 1, wire.GetConsensusStatus, &wire.Empty{})
	require.NoError(f, err)
	return f.cluster.Meta[slices.IndexFunc(f.cluster.Meta, func(node *simcluster.Node) bool { return node.Name == status.Groups[1].Leader })]
}

var testNames = []string{"a", "b", "c", "d"}

// describeTree makes every kind of read below a directory.
func describeTree(t *testing.T, volume *client.Volume, directory format.FileID) (description []any) {
	ctx := t.Context()
	entries, _, err := volume.ReadDirectoryWithPositions(ctx, directory, nil)
	require.NoError(t, err)
	for _, name := range testNames {
		info, err := volume.Lookup(ctx, directory, name)
		description = append(description, info, errcode.GetCode(err))
	}
	for _, entry := range entries {
		info, err := volume.Stat(ctx, entry.Info.ID)
		require.NoError(t, err)
		attributes, err := volume.GetExtendedAttributes(ctx, info.ID)
		require.NoError(t, err)
		if description = append(description, entry, info, attributes); info.Mode.IsDir() {
			description = append(description, describeTree(t, volume, info.ID))
			continue
		}
		buffer := make([]byte, 128<<10)
		byteCount, err := volume.ReadAt(ctx, info.ID, buffer, 0)
		require.NoError(t, err)
		description = append(description, sha256.Sum256(buffer[:byteCount]))
	}
	return description
}

func TestRepeatedReadsTakeNoRoundTrip(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, 4, func(f *fixture) {
		parent := format.RootID
		for depth := range 4 {
			file := clienttest.CreateInode(f.T, f.writer, parent, "a", namespace.NewInode{Data: clienttest.NewRandomBytes(1, depth*30000)})
			require.NoError(f, f.writer.SetExtendedAttribute(f.Context(), file.ID, "user.name", []byte("value"), 0))
			parent = clienttest.CreateInode(f.T, f.writer, parent, "b", namespace.NewInode{Mode: fs.ModeDir}).ID
		}
		expected := describeTree(f.T, f.writer, format.RootID)
		readTree := func() { require.Equal(f, expected, describeTree(f.T, f.holder, format.RootID)) }
		f.acquireLeases(readTree)
		for range 100 {
			time.Sleep(170 * time.Millisecond)
			require.Zero(f, measureDuration(readTree), "the renewals leave a gap")
		}

		time.Sleep(10 * time.Second)
		requestCount := f.leaseRequestCount.Load()
		time.Sleep(time.Minute)
		require.Equal(f, requestCount, f.leaseRequestCount.Load(), "an idle holder renews")
		require.LessOrEqual(f, measureDuration(readTree), 2*roundTrip)
	})
}

// changeRandomly makes a change that may fail.
func changeRandomly(ctx context.Context, volume *client.Volume, random *rand.Rand) {
	drawEntry := func() (format.FileID, string) {
		parent, err := volume.Lookup(ctx, format.RootID, testNames[random.IntN(len(testNames))])
		if err != nil || !parent.Mode.IsDir() {
			parent.ID = format.RootID
		}
		return parent.ID, testNames[random.IntN(len(testNames))]
	}
	parent, name := drawEntry()
	otherParent, otherName := drawEntry()
	info, err := volume.Lookup(ctx, parent, name)
	offset, data := random.Int64N(5*format.BlockSize), clienttest.NewRandomBytes(random.Uint64(), 1+random.IntN(2*format.BlockSize))
	switch draw := random.IntN(12); {
	case err != nil && draw < 3:
		_, _ = volume.Create(ctx, parent, name, namespace.NewInode{Mode: fs.ModeDir})
	case err != nil:
		_, _ = volume.Create(ctx, parent, name, namespace.NewInode{Data: data})
	case draw == 0 && info.Mode.IsDir():
		_ = volume.RemoveDirectory(ctx, parent, name)
	case draw == 0:
		_ = volume.Unlink(ctx, parent, name)
	case draw == 1:
		_, _ = volume.Link(ctx, info.ID, otherParent, otherName, true)
	case draw < 4:
		_ = volume.Rename(ctx, parent, name, otherParent, otherName, namespace.RenameFlags(random.IntN(3)))
	case draw == 4:
		_, _ = volume.SetAttributes(ctx, info.ID, namespace.AttributeChange{UID: new(random.Uint32())})
	case draw == 5:
		_ = volume.SetExtendedAttribute(ctx, info.ID, otherName, data[:1], 0)
	case draw < 8:
		_ = volume.Truncate(ctx, info.ID, offset)
	case draw == 8:
		_, _ = volume.Append(ctx, info.ID, data)
	default:
		_ = volume.WriteAt(ctx, info.ID, data, offset)
	}
}

func TestCacheAgreesWithServersAfterEveryChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, concurrency := range map[string]uint64{"sequential": 1, "overlapping": 4} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 2, func(f *fixture) {
				for _, node := range f.cluster.Meta {
					node.SetSyncDelay(time.Millisecond) // Overlapping changes then share a Raft entry.
				}
				for round := range uint64(200) {
					volume := f.holder
					if round%20 == 19 {
						volume = f.writer
					}
					var changes sync.WaitGroup
					for index := range concurrency {
						changes.Go(func() { changeRandomly(f.Context(), volume, rand.New(rand.NewPCG(round, index))) })
					}
					changes.Wait()
					require.Equal(f, describeTree(f.T, f.writer, format.RootID), describeTree(f.T, f.holder, format.RootID), "round %d", round)
					if volume == f.writer {
						time.Sleep(4 * time.Second) // What it has recalled is leased again.
					}
				}
			})
		})
	}
}

func TestOwnChangesKeepLeases(t *testing.T) {
	runFixture(t, 4, func(f *fixture) {
		id, ctx := f.createLeasedFile(), f.Context()
		require.NoError(f, f.holder.WriteAt(ctx, id, []byte("own"), 0))
		require.Zero(f, measureDuration(func() { f.requireContents(id, "own") }))

		f.acquireLeases(func() { describeTree(f.T, f.holder, format.RootID) })
		require.Equal(f, roundTrip, measureDuration(func() {
			clienttest.CreateInode(f.T, f.holder, format.RootID, "a", namespace.NewInode{Mode: fs.ModeDir})
			root, err := f.holder.Stat(ctx, format.RootID)
			require.NoError(f, err)
			require.EqualValues(f, 3, root.LinkCount)
			_, err = f.holder.Lookup(ctx, format.RootID, "never looked up")
			require.ErrorIs(f, err, errcode.NotFound)
			_, err = f.holder.Lookup(ctx, format.RootID, strings.Repeat("x", 256))
			require.ErrorIs(f, err, errcode.NameTooLong)
		}))
	})
}

// Other clients see a change before its reply has reached the holder.
func TestOwnChangeInProgressHidesWhatItAffects(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id, ctx := f.createLeasedFile(), f.Context()
		f.acquireLeases(func() { describeTree(f.T, f.holder, format.RootID) })
		require.NoError(f, f.holder.WriteAt(ctx, id, []byte("old"), 0)) // It opens the session.
		var changes errgroup.Group
		changes.Go(func() error {
			_, err := f.holder.Create(ctx, format.RootID, "a", namespace.NewInode{Mode: fs.ModeDir})
			return err
		})
		time.Sleep(roundTrip * 2 / 3)
		for _, volume := range []*client.Volume{f.writer, f.holder} {
			_, err := volume.Lookup(ctx, format.RootID, "a")
			require.NoError(f, err)
		}

		changes.Go(func() error { return f.holder.WriteAt(ctx, id, []byte("own"), 0) })
		time.Sleep(roundTrip * 2 / 3)
		require.Equal(f, "own", string(clienttest.ReadFile(f.T, f.writer, id)))
		f.requireContents(id, "own")
		require.NoError(f, changes.Wait())
	})
}

// The state that a writer predicts from its draft lacks the key epoch of the edge block, and can have an old length.
func TestNewFileIsLeasedWithTheShardsState(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := clienttest.CreateInode(f.T, f.holder, format.RootID, "a", namespace.NewInode{Data: []byte("own")}).ID
		const evictingSize = 2 << 20
		other, buffer := clienttest.CreateFile(f.T, f.writer, clienttest.NewRandomBytes(1, evictingSize)), make([]byte, 64<<10)
		for offset := 0; offset < evictingSize; offset += len(buffer) {
			_, err := f.holder.ReadAt(f.Context(), other, buffer, int64(offset))
			require.NoError(f, err)
		}
		f.requireContents(id, "own")
	})
}

func TestLateCopyOfOwnCommitIsRecalled(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := f.createLeasedFile()
		require.NoError(f, f.holder.Truncate(f.Context(), id, 1))
		var lateCopy wire.CommitRequest
		require.NoError(f, lateCopy.UnmarshalVTUnsafe(*f.lastCommit.Load()))
		require.NotEmpty(f, lateCopy.OwnLeases.Tokens)
		require.NoError(f, f.holder.Truncate(f.Context(), id, 1)) // A shard refuses a write ID that it still references.
		// The next commit names the same lease, and its outcome stays unknown.
		f.cluster.Net.Isolate("holder")
		f.cluster.Net.ResetConnections("holder")
		ctx, cancel := context.WithTimeout(f.Context(), roundTrip)
		defer cancel()
		require.ErrorIs(f, f.holder.Truncate(ctx, id, 1), errcode.OutcomeUnknown)
		time.Sleep(5 * time.Second) // The attempt to connect fails.
		f.cluster.Net.Heal()
		time.Sleep(3 * time.Second)
		f.acquireLeases(func() { f.requireContents(id, "o") })

		lateCopy.Operation.Sequence += 1000 // It stands for that commit.
		lateCopy.ReadSet = nil
		reply, err := metaclient.Call(f.Context(), f.holderClient.Meta(), 1, wire.Commit, &lateCopy)
		require.NoError(f, err)
		require.Equal(f, wire.CommitResponse_COMMITTED, reply.Status)
		info, err := f.holder.StatContent(f.Context(), id)
		require.NoError(f, err)
		require.EqualValues(f, 4, reply.State.Generation)
		require.EqualValues(f, 4, info.Generation)
	})
}

func TestRecallCostsOneRoundTripOnce(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := f.createLeasedFile()
		require.Equal(f, roundTrip, f.overwriteFile(id))
		for range 50 {
			time.Sleep(500 * time.Millisecond)
			f.requireContents(id, "new")
			time.Sleep(4 * roundTrip)
			require.Zero(f, f.overwriteFile(id), "a contended file was leased")
		}
	})
}

func TestDeadHolderDelaysOneChange(t *testing.T) {
	for name, injectFault := range map[string]func(*simnet.Net){
		"paused": func(net *simnet.Net) { net.Pause("holder") },
		"lost renewals": func(net *simnet.Net) {
			net.PartitionOneWay([]string{"holder"}, metaHosts)
			time.Sleep(700 * time.Millisecond) // The last renewal returns without a recall.
		},
		"lost recalls": func(net *simnet.Net) { net.PartitionOneWay(metaHosts, []string{"holder"}) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				first, second, unchanged := f.createLeasedFile(), f.createLeasedFile(), f.createLeasedFile()
				injectFault(f.cluster.Net)
				require.LessOrEqual(f, f.overwriteFile(first), 2*time.Second)
				require.Zero(f, f.overwriteFile(second))
				f.requireNoCachedAnswer(first)

				f.cluster.Net.Resume("holder")
				f.cluster.Net.Heal()
				for range 2 {
					f.requireContents(unchanged, "old")
					time.Sleep(2 * time.Second)
				}
				require.Zero(f, measureDuration(func() { f.requireContents(unchanged, "old") }))
				f.requireContents(first, "new")
				f.requireContents(second, "new")
			})
		})
	}
}

func (f *fixture) requireNoCachedAnswer(id format.FileID) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Millisecond)
	defer cancel()
	_, err := f.holder.StatContent(ctx, id)
	require.ErrorIs(f, err, errcode.Unavailable)
}

func TestIdleHolderDelaysNoChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, test := range map[string]struct {
		fileCount    int
		idleDuration time.Duration
	}{
		"few missed recalls":  {3, 10 * time.Second},
		"many missed recalls": {300, 10 * time.Second},
		"abandoned":           {3, 11 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				unchanged, files := f.createLeasedFile(), make([]format.FileID, test.fileCount)
				for index := range files {
					files[index] = f.createLeasedFile()
				}
				time.Sleep(test.idleDuration)
				for _, id := range files {
					require.Zero(f, f.overwriteFile(id))
				}
				f.requireContents(unchanged, "old")
				time.Sleep(time.Second)
				f.createLeasedFile()
				for _, id := range files {
					f.requireContents(id, "new")
				}
			})
		})
	}
}

func TestTrimReleasesTheLeastRecentlyUsedLeases(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, 1, func(f *fixture) {
		oldest := f.createLeasedFile()
		for index := range 100 { // Each is padded to 128 KiB.
			id := clienttest.CreateInode(f.T, f.writer, format.RootID, strconv.Itoa(index), namespace.NewInode{Mode: fs.ModeDir}).ID
			require.NoError(f, f.writer.SetExtendedAttribute(f.Context(), id, "user.large", make([]byte, 64<<10), 0))
			_, err := f.holder.GetExtendedAttributes(f.Context(), id)
			require.NoError(f, err)
		}
		newest := f.createLeasedFile()
		f.holder.TrimCaches()
		time.Sleep(roundTrip)
		require.Zero(f, f.overwriteFile(oldest))
		require.Equal(f, roundTrip, f.overwriteFile(newest))
		f.requireContents(oldest, "new")
	})
}

func TestClosedHolderDelaysNoChange(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		first, second := f.createLeasedFile(), f.createLeasedFile()
		require.NoError(f, f.holderClient.Close())
		require.Zero(f, f.overwriteFile(first))
		time.Sleep(3 * time.Second)
		f.findShardLeader().Crash()
		require.Less(f, f.overwriteFile(second), wire.ReadLeaseDuration)
	})
}

func TestNewLeaderWaitsOnlyForLeasedFiles(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		leased, unleased := f.createLeasedFile(), clienttest.CreateFile(f.T, f.writer, nil)
		// The deposed leader can still answer the holder.
		leader := f.findShardLeader().Name
		others := slices.DeleteFunc(append([]string{"writer"}, metaHosts...), func(host string) bool { return host == leader })
		f.cluster.Net.Partition([]string{leader, "holder"}, others)
		require.Less(f, f.overwriteFile(unleased), wire.ReadLeaseDuration)
		require.InDelta(f, wire.ReadLeaseDuration, f.overwriteFile(leased), float64(time.Second/2))
		f.requireNoCachedAnswer(leased)
	})
}

func TestNewLeaderWaitsForNoSuspendedHolder(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		changed, unchanged := f.createLeasedFile(), f.createLeasedFile()
		time.Sleep(10 * time.Second)
		f.findShardLeader().Crash()
		require.Less(f, f.overwriteFile(changed), wire.ReadLeaseDuration)
		f.requireContents(unchanged, "old")
		time.Sleep(time.Second)
		f.acquireLeases(func() { f.requireContents(unchanged, "old") })
		f.requireContents(changed, "new")
		f.overwriteFile(unchanged) // The holder has resumed, so this must recall.
		f.requireContents(unchanged, "new")
	})
}

func TestNewLeaderDoesNotWaitAgainForDeadHolder(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		first, second, third := f.createLeasedFile(), f.createLeasedFile(), f.createLeasedFile()
		f.cluster.Net.Pause("holder")
		f.overwriteFile(first)
		f.findShardLeader().Crash()
		duration := f.overwriteFile(second)
		f.cluster.Net.Resume("holder")
		require.Less(f, duration, wire.ReadLeaseDuration)
		for range 4 { // The holder stays active, so it sends no SUSPEND of its own.
			f.requireContents(third, "old")
			time.Sleep(time.Second)
		}
		f.acquireLeases(func() { f.requireContents(third, "old") })
		f.overwriteFile(third) // The holder has resumed, so this must recall.
		for _, id := range []format.FileID{third, second, first} {
			f.requireContents(id, "new")
		}
	})
}

func TestSweepEndsLeaseOnStoredBlockCount(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		for _, volume := range []*client.Volume{f.holder, f.writer} {
			id := clienttest.CreateFile(f.T, f.writer, clienttest.NewRandomBytes(1, 5<<20))
			getStoredBlockCount := func() uint64 {
				info, err := f.holder.StatContent(f.Context(), id)
				require.NoError(f, err)
				return info.StoredBlockCount
			}
			if volume == f.holder {
				f.acquireLeases(func() { getStoredBlockCount() })
			}
			require.NoError(f, volume.Truncate(f.Context(), id, 1))
			for range 10 {
				getStoredBlockCount()
				time.Sleep(time.Second)
			}
			f.acquireLeases(func() { require.EqualValues(f, 1, getStoredBlockCount()) })
		}
	})
}

func TestLeaderWithoutQuorumRenewsNothing(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		leader := f.findShardLeader()
		request := &wire.RenewReadLeasesRequest{Shard: 1, Holder: &wire.LeaseHolder{Volume: 1, Id: 1}}
		_, err := wire.RenewReadLeases.Call(f.Context(), f.administrator.Pool(), leader.GetAddress(), request)
		require.NoError(f, err)
		f.cluster.Net.Partition([]string{leader.Name}, metaHosts)
		_, err = wire.RenewReadLeases.Call(f.Context(), f.administrator.Pool(), leader.GetAddress(), request)
		require.Error(f, err)
	})
}

func TestWallClockJumpSuspendsLeases(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := f.createLeasedFile()
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			f.wallClockOffset.Store(int64(offset))
			f.requireNoCachedAnswer(id)
		}
	})
}

func TestLossOfAccessEndsLeases(t *testing.T) {
	for name, withdrawAccess := range map[string]func(*fixture) error{
		"revocation": func(f *fixture) error {
			return f.administrator.Revoke(f.Context(), simcluster.VolumeName, "holder", "")
		},
		"deletion": func(f *fixture) error { return f.administrator.DeleteVolume(f.Context(), simcluster.VolumeName) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 2, func(f *fixture) {
				id := f.createLeasedFile()
				require.NoError(f, withdrawAccess(f))
				_, err := f.holder.StatContent(f.Context(), id)
				require.ErrorIs(f, err, errcode.PermissionDenied)
			})
		})
	}
}

func TestDeletionOfContentsIsRecalled(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		clienttest.DisableTrash(f.T, f.writer)
		id := clienttest.CreateInode(f.T, f.writer, format.RootID, "a", namespace.NewInode{Data: []byte("old")}).ID
		f.acquireLeases(func() { f.requireContents(id, "old") })
		require.NoError(f, f.writer.Unlink(f.Context(), format.RootID, "a"))
		var err error
		for attempt := 0; attempt < 30 && err == nil; attempt++ {
			time.Sleep(time.Second)
			_, err = f.holder.StatContent(f.Context(), id)
		}
		require.ErrorIs(f, err, errcode.FileDeleted)
	})
}
