package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// restartWithReadErrors crashes a server and starts it again. Its segment files return EIO while the result is set.
func (c *testCluster) restartWithReadErrors(name string) *atomic.Bool {
	isFailing, disk := new(atomic.Bool), c.crashServer(name)
	config := c.getServerConfig(name, disk)
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/log/") {
			return syscall.EIO
		}
		return nil
	}))
	server, err := Start(config)
	require.NoError(c, err)
	c.servers[name], c.disks[name] = server, disk
	return isFailing
}

// TestReadErrorsLoseNoBlock searches for a sequence of read errors, scrubs, moves, crashes and late commits after
// which a referenced block is gone. No fault changes a byte, so every block must regain its three copies.
func TestReadErrorsLoseNoBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			configure := func(c *testCluster) {
				if seed%2 == 1 {
					c.storageConfig.Directories = []string{"/a", "/b"}
				}
			}
			runCluster(t, 6, configure, func(c *testCluster) { runWithReadErrors(c.newWorkload(seed), rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func runWithReadErrors(w *workload, random *rand.Rand) {
	isFailing, isDraining := map[string]*atomic.Bool{}, map[string]bool{}
	for name := range len(w.servers) {
		isFailing[fmt.Sprint("s", name)] = w.restartWithReadErrors(fmt.Sprint("s", name))
	}
	setAll := func(value bool) {
		for _, flag := range isFailing {
			flag.Store(value)
		}
	}
	w.writeFor(2 * time.Second)
	for step := range 30 {
		name := fmt.Sprint("s", random.IntN(len(w.servers)))
		switch choice := random.IntN(100); {
		case choice < 20:
			setAll(true)
		case choice < 30:
			isFailing[name].Store(false)
		case choice < 45:
			for _, server := range w.servers {
				require.NoError(w, server.store.Scrub(w.newContext()))
			}
		case choice < 75:
			if isDraining[name] || len(isDraining) < 3 {
				w.drainServer(name, isDraining[name])
				if isDraining[name] = !isDraining[name]; !isDraining[name] {
					delete(isDraining, name)
				}
			}
		case choice < 85:
			wasFailing := isFailing[name].Load()
			isFailing[name] = w.restartWithReadErrors(name)
			isFailing[name].Store(wasFailing)
		default:
			put := w.newPut(w.files[0], uint64(100+step), 1)
			_, err := w.replicas.Put(w.newContext(), put)
			require.NoError(w, err)
			w.countCopies(put.Range)
			time.Sleep(5 * time.Second)
			if w.commitPut(put) == nil { // A move refuses it.
				w.blocks[[2]uint64{0, put.Range.FirstBlock}] = true
			}
		}
		w.writeFor(200 * time.Millisecond)
		time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
	}
	setAll(false)
	w.requireConvergence()
}

func TestDrainEndsWithUnreadableBlockAndKeepsLastCopy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runCluster(t, 4, nil, func(c *testCluster) {
		blocks := c.writeBlocks(c.createFile(0), 0, 2)
		time.Sleep(time.Minute)
		names := c.listServers(blocks)
		isFailing := c.restartWithReadErrors(names[0])
		c.waitUntilHealthy()
		isFailing.Store(true)
		for _, name := range names[1:] {
			require.NotZero(c, flipBit(c, c.disks[name], "/storage", generateBlocks(blocks)[:256]))
		}
		c.drainServer(names[0], false)
		c.waitUntilEmptied(names[0])
		time.Sleep(2 * time.Minute)
		require.False(c, c.getStatus().Healthy)

		isFailing.Store(false)
		c.requireBlockCount(3)
		time.Sleep(time.Minute)
		require.Zero(c, c.servers[names[0]].store.GetStats().FragmentCount)
	})
}

// A rebuilt index has no flags for blocks that have become readable again.
func TestIndexRebuildKeepsLastCopyOfMovedGroup(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		blocks := c.writeBlocks(c.createFile(0), 0, 2)
		time.Sleep(time.Minute)
		names := c.listServers(blocks)
		isFailing := c.restartWithReadErrors(names[0])
		c.waitUntilHealthy()
		isFailing.Store(true)
		for _, name := range names[1:] {
			require.NotZero(c, flipBit(c, c.disks[name], "/storage", generateBlocks(blocks)[:256]))
		}
		c.drainServer(names[0], false)
		c.waitUntilEmptied(names[0])

		disk := c.crashServer(names[0])
		marker, err := disk.Create("/storage/fragments/index-is-corrupt", vfs.WriteCategoryUnspecified)
		require.NoError(c, err)
		require.NoError(c, marker.Close())
		c.startServer(names[0], disk)
		c.requireBlockCount(3)
		time.Sleep(time.Minute)
		require.Zero(c, c.servers[names[0]].store.GetStats().FragmentCount)
	})
}

func TestReturnedDriveDoesNotReplaceGoodCopies(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.Directories = []string{"/a", "/b"} }, func(c *testCluster) {
		file := c.createFile(0)
		var written []*wire.FragmentRange
		for index := range uint64(16) {
			written = append(written, c.writeBlocks(c.createFile(byte(1+index)), 0, 2))
		}
		written = append(written, c.writeBlocks(file, 0, 2))
		time.Sleep(time.Minute)
		require.NoError(c, c.disks["s0"].Rename("/b", "/removed"))
		c.waitForGroupCounts(testGroupCount, 0)
		c.requireBlockCount(3 * len(written))
		flipCount := 0
		for _, blocks := range written {
			flipCount += flipBit(c, c.disks["s0"], "/removed", generateBlocks(blocks)[:256])
		}
		require.NotZero(c, flipCount)
		require.NoError(c, c.disks["s0"].Rename("/removed", "/b"))
		c.waitForGroupCounts(testGroupCount/2, testGroupCount/2)
		time.Sleep(10 * time.Second)
		c.requireBlockCount(3 * len(written))
	})
}

// hasPattern reports whether a file of a storage server contains pattern.
func hasPattern(c *testCluster, disk *vfs.MemFS, pattern []byte) bool {
	return flipBit(c, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), "/storage", pattern) > 0
}

func TestLateCopyOfTruncatedBlocksIsErased(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		c.writeBlocks(file, format.FragmentBlocks, format.FragmentBlocks)
		put := c.newPut(file, 0, 1)
		c.putOn(put, "s1", "s2")
		require.NoError(c, c.commitPut(put))
		mustCall(c, getShard(put.Range), wire.Commit, &wire.CommitRequest{Volume: testVolume, File: file[:],
			Operation: c.newPut(file, 0, 1).Operation, Hole: &wire.BlockRange{BlockCount: 1}})
		time.Sleep(time.Minute)
		c.putOn(put, "s0")
		c.writeBlocks(file, 2*format.FragmentBlocks, 12)
		require.True(c, hasPattern(c, c.disks["s0"], put.SealedBlocks[:256]))
		time.Sleep(time.Minute)
		require.False(c, hasPattern(c, c.disks["s0"], put.SealedBlocks[:256]))
	})
}

func TestReadAssemblesFragmentFromDamagedReplicas(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.MaintenanceInterval = time.Hour }, func(c *testCluster) {
		blocks := c.writeBlocks(c.createFile(0), 0, 7)
		time.Sleep(time.Second)
		for index, name := range []string{"s0", "s1", "s2"} {
			c.markDamaged(name, blocks, uint64(index))
			c.markDamaged(name, blocks, uint64(index+1))
		}
		require.NoError(c, c.replicas.Get(c.newContext(), &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}}, func(sealedBlocks []byte) error {
			return authenticateBlocks(c.Context(), blocks, sealedBlocks)
		}))
	})
}

func TestServerThatGroupIsLeavingErasesWhatItMissed(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		blocks := c.writeBlocks(file, 0, 1)
		c.writeBlocks(file, 2, 1)
		c.net.Partition([]string{"s3"}, []string{"s0", "s1", "s2"})
		c.startServer("s3", nil)
		time.Sleep(2 * time.Second)
		source := "s0"
		for _, name := range []string{"s1", "s2"} {
			if !slices.Contains(c.listServers(blocks), name) {
				source = name
			}
		}
		c.drainServer(source, false)
		time.Sleep(20 * time.Second)
		require.NotContains(c, c.listServers(blocks), source)

		// The remaining block keeps the move from ending, and without cursors the feed does not repeat the truncation.
		disk := c.crashServer(source)
		require.NoError(c, disk.RemoveAll("/storage/cursors.json"))
		mustCall(c, getShard(blocks), wire.Commit, &wire.CommitRequest{Volume: testVolume, File: file[:],
			Operation: c.newPut(file, 0, 1).Operation, Hole: &wire.BlockRange{BlockCount: 1}})
		c.startServer(source, disk)
		require.True(c, hasPattern(c, disk, generateBlocks(blocks)[:256]))
		time.Sleep(time.Minute)
		require.Equal(c, rolePrevious, c.servers[source].assignment.Load().roles[c.parseRange(source, blocks).Group])
		require.False(c, hasPattern(c, disk, generateBlocks(blocks)[:256]))
	})
}
