package simulation

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	intentOffset = format.BlockSize + 7
	oldText      = "ooo"
	newText      = "new"
)

var (
	metaHosts    = []string{"meta1", "meta2", "meta3"}
	storageHosts = []string{"storage1", "storage2", "storage3"}
)

// intentFixture is a file of three storage servers whose second block the host "writer" overwrites.
type intentFixture struct {
	*testing.T
	*simcluster.Cluster
	writer, other *client.Volume
	file          format.FileID

	intentCount, probeCount, flushCount atomic.Int64
	// areProbesHeld keeps the metadata servers from dialing storage servers.
	areProbesHeld atomic.Bool
}

type metaNetwork struct {
	rpc.Network
	fixture *intentFixture
}

func (n metaNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	if n.fixture.areProbesHeld.Load() && strings.HasPrefix(address, "storage") {
		return nil, errcode.Unavailable
	}
	return n.Network.Dial(ctx, address)
}

func runIntentTest(t *testing.T, test func(*intentFixture)) {
	t.Parallel()
	f := new(intentFixture)
	options := simcluster.Options{
		StorageCount: 3,
		ConfigureMeta: func(config *meta.Config) {
			config.PlacementGroupCount, config.UnlinkGracePeriod, config.Network = 1, time.Millisecond, metaNetwork{config.Network, f}
		},
		ConfigureStorage: func(config *storage.Config) {
			config.OrphanAge, config.DeletionDelay, config.MaintenanceInterval = time.Millisecond, time.Millisecond, 100*time.Millisecond
		},
		Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
			switch request := request.(type) {
			case *wire.CommitRequest:
				if request.IsIntent {
					f.intentCount.Add(1)
				}
			case *wire.ProbeFragmentRequest:
				f.probeCount.Add(1)
			case *wire.ResolveIntentsRequest:
				f.flushCount.Add(1)
			}
		},
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(5 * time.Second) // The leaders settle.
		f.T, f.Cluster, f.writer, f.other = t, cluster, cluster.OpenVolume("writer"), cluster.OpenVolume("other")
		f.file = createFile(t, f.writer, "file", bytes.Repeat([]byte("o"), 12*format.BlockSize))
		require.NoError(t, f.writer.WriteAt(t.Context(), f.file, []byte(oldText), intentOffset)) // Opens the connections.
		f.intentCount.Store(0)
		test(f)
		require.Positive(t, f.intentCount.Load(), "the write was no intent")
	})
}

// startWrite sends the intent, and puts that reach all storage servers but the unreachable ones.
func (f *intentFixture) startWrite(unreachable ...string) <-chan error {
	f.Net.Partition([]string{"writer"}, unreachable)
	result := make(chan error, 1)
	go func() { result <- f.writer.WriteAt(f.Context(), f.file, []byte(newText), intentOffset) }()
	time.Sleep(20 * time.Millisecond)
	return result
}

// writeAndCrash leaves an acknowledged, unconfirmed intent whose fragment storage3 lacks.
func (f *intentFixture) writeAndCrash() {
	require.NoError(f, <-f.startWrite("storage3"))
	f.Net.Crash("writer")
}

func (f *intentFixture) readText(volume *client.Volume) string {
	text := make([]byte, len(newText))
	require.NoError(f, getError(volume.ReadAt(f.Context(), f.file, text, intentOffset)))
	return string(text)
}

func restartOnDisk(node *simcluster.Node, disk *vfs.MemFS) {
	node.Crash()
	node.Disk = disk
	node.Start()
}

func TestTrapEmptyDiskDoesNotDisproveAnIntent(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		f.writeAndCrash()
		restartOnDisk(f.Storage[0], vfs.NewCrashableMem())
		f.Net.Pause("storage2")
		time.AfterFunc(8*time.Second, func() { f.Net.Resume("storage2") })
		require.Equal(f, newText, f.readText(f.other))
	})
}

func TestTrapOldDiskGivesNoReceiptForAnAbortedIntent(t *testing.T) {
	for name, restartCount := range map[string]int{"fences kept": 0, "fences forgotten": 2} {
		t.Run(name, func(t *testing.T) {
			runIntentTest(t, func(f *intentFixture) {
				oldDisks := []*vfs.MemFS{f.Storage[0].CopyDisk(), f.Storage[1].CopyDisk()}
				written := f.startWrite(storageHosts...)
				f.Storage[2].Crash()
				require.Equal(f, oldText, f.readText(f.other))
				for index, disk := range oldDisks[:restartCount] {
					restartOnDisk(f.Storage[index], disk)
				}
				f.Net.Heal()
				require.NoError(f, <-written)
				require.Equal(f, newText, f.readText(f.other))
			})
		})
	}
}

func TestTrapReadIntentSurvivesTheLossOfItsOnlyCopy(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		f.startWrite("storage2", "storage3")
		f.Net.Crash("writer")
		for _, host := range storageHosts[1:] {
			f.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		}
		require.Equal(f, newText, f.readText(f.other))
		restartOnDisk(f.Storage[0], vfs.NewCrashableMem())
		require.Equal(f, newText, f.readText(f.OpenVolume("reader")))
	})
}

func TestTrapCrashedClientAndDeadServerDoNotBlockTheFile(t *testing.T) {
	for name, test := range map[string]struct {
		unreachable []string
		expected    string
	}{
		"no copy":                 {storageHosts, "Xoo"},
		"copy on the dead server": {storageHosts[1:], "Xoo"},
		"acknowledged":            {storageHosts[2:], "Xew"},
	} {
		t.Run(name, func(t *testing.T) {
			runIntentTest(t, func(f *intentFixture) {
				f.startWrite(test.unreachable...)
				f.Net.Crash("writer")
				f.Net.Pause("storage1")
				start := time.Now()
				require.NoError(f, f.other.WriteAt(f.Context(), f.file, []byte("X"), intentOffset))
				require.Less(f, time.Since(start), maxWriterDelay)
				require.Equal(f, test.expected, f.readText(f.other))
			})
		})
	}
}

// The writer's placement map predates the restart, so only one live server could refuse its intent.
func TestIntentFromBeforeARestartIsDeclined(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		f.Net.Pause("writer")
		restartOnDisk(f.Storage[1], f.Storage[1].CopyDisk())
		f.startWrite(storageHosts...)
		time.Sleep(3 * time.Second)
		f.Net.Resume("writer")
		time.Sleep(20 * time.Millisecond)
		f.Net.Crash("writer")
		f.Storage[0].Crash()
		require.Equal(f, oldText, f.readText(f.other))
	})
}

func TestUndecidableIntentBlocksOnlyItsBlocksUntilTheLostServerIsDrained(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		f.startWrite(storageHosts...)
		f.Net.Crash("writer")
		f.Storage[0].Crash()
		restartOnDisk(f.Storage[1], f.Storage[1].CopyDisk())
		require.NoError(f, f.other.WriteAt(f.Context(), f.file, []byte("X"), 0))
		require.NoError(f, getError(f.other.Append(f.Context(), f.file, []byte("X"))))
		f.AddStorage()
		time.Sleep(15 * time.Second)
		require.ErrorIs(f, getError(f.other.ReadAt(f.Context(), f.file, make([]byte, 1), intentOffset)), errcode.Unavailable)
		f.drainServers(f.Storage[:1])
		require.Equal(f, oldText, f.readText(f.other))
	})
}

func (f *intentFixture) drainServers(nodes []*simcluster.Node) {
	operator := f.Dial("operator", nil).Meta()
	for _, node := range nodes {
		waitUntil(f.T, 5*time.Second, "the drain starts", func(ctx context.Context) error {
			return getError(metaclient.Call(ctx, operator, format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name}))
		})
	}
}

func TestGroupDoesNotMoveAwayFromAnIntent(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		f.writeAndCrash()
		f.areProbesHeld.Store(true)
		for _, host := range storageHosts {
			f.Net.ResetConnections(host)
			f.AddStorage()
		}
		f.drainServers(f.Storage[:3])
		time.Sleep(15 * time.Second)
		f.areProbesHeld.Store(false)
		require.Equal(f, newText, f.readText(f.other))
	})
}

func TestLeaderWithoutARouteToStorageResolvesThroughAPeer(t *testing.T) {
	for _, host := range metaHosts {
		t.Run(host, func(t *testing.T) {
			runIntentTest(t, func(f *intentFixture) {
				f.writeAndCrash()
				f.Net.Partition([]string{host}, storageHosts)
				require.Equal(f, newText, f.readText(f.other))
			})
		})
	}
}

// The pin reuses the intent's operation slot, and the deletion cuts its blocks.
func TestPinIncludesExactlyTheEarlierIntents(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		before, err := f.other.Pin(f.Context(), f.file)
		require.NoError(f, err)
		require.NoError(f, <-f.startWrite())
		require.NoError(f, getError(f.writer.Pin(f.Context(), f.file)))
		f.Net.Crash("writer")
		after, err := f.other.Pin(f.Context(), f.file)
		require.NoError(f, err)
		require.NoError(f, f.other.Unlink(f.Context(), format.RootID, "file"))
		time.Sleep(10 * time.Second)
		require.ErrorIs(f, getError(f.other.StatContent(f.Context(), f.file)), errcode.FileDeleted)
		text := make([]byte, len(newText))
		require.NoError(f, getError(before.ReadAt(f.Context(), text, intentOffset)))
		require.Equal(f, oldText, string(text))
		require.NoError(f, getError(after.ReadAt(f.Context(), text, intentOffset)))
		require.Equal(f, newText, string(text))
	})
}

func TestSnapshotIncludesExactlyTheEarlierIntents(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		require.NoError(f, getError(f.other.CreateSnapshot(f.Context(), oldText)))
		f.writeAndCrash()
		require.NoError(f, getError(f.other.CreateSnapshot(f.Context(), newText)))
		for _, text := range []string{newText, oldText} {
			snapshot, err := f.other.OpenSnapshot(f.Context(), text)
			require.NoError(f, err)
			require.Equal(f, text, f.readText(snapshot))
		}
	})
}

func TestFailedWriteIsNotCommittedFromItsOnlyCopy(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		volume, err := f.Dial("failing", func(config *client.Config) { config.Timeout = time.Second }).OpenVolume(f.Context(), simcluster.VolumeName)
		require.NoError(f, err)
		require.Equal(f, oldText, f.readText(volume))
		f.Net.Partition([]string{"failing"}, storageHosts[1:])
		for _, host := range storageHosts[1:] {
			f.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		}
		require.ErrorIs(f, volume.WriteAt(f.Context(), f.file, []byte(newText), intentOffset), errcode.Unavailable)
		f.Net.Crash("failing")
		require.Equal(f, oldText, f.readText(f.other))
	})
}

func TestOwnIntentsCostNoMessage(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		for _, text := range []string{"one", "two", "six", "ten"} {
			time.Sleep(time.Second)
			require.NoError(f, f.writer.WriteAt(f.Context(), f.file, []byte(text), intentOffset))
			require.Equal(f, text, f.readText(f.writer))
		}
		require.Zero(f, f.flushCount.Load())
		time.Sleep(10 * time.Second)
		require.Equal(f, "ten", f.readText(f.other))
		require.EqualValues(f, 1, f.flushCount.Load())
		require.Zero(f, f.probeCount.Load())
	})
}

func TestStreamOfIntentsStarvesNoReadOrTruncate(t *testing.T) {
	runIntentTest(t, func(f *intentFixture) {
		f.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		start := time.Now()
		var isDone atomic.Bool
		var writers sync.WaitGroup
		defer writers.Wait()
		defer isDone.Store(true)
		for index := range int64(8) {
			writers.Go(func() {
				for !isDone.Load() && time.Since(start) < 2*maxWriterDelay && assert.NoError(f, f.writer.WriteAt(f.Context(), f.file, []byte(newText), index*format.BlockSize)) {
					time.Sleep(time.Millisecond)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		require.NoError(f, getError(f.other.ReadAt(f.Context(), f.file, make([]byte, 8*format.BlockSize), 0)))
		time.Sleep(50 * time.Millisecond)
		require.NoError(f, f.other.Truncate(f.Context(), f.file, 1))
		require.Less(f, time.Since(start), maxWriterDelay)
	})
}
