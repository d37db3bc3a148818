package storage

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestThirdCopyIsReportedAndFetched(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 3)
		c.putOn(put, "s0", "s1")
		require.NoError(c, c.commitPut(put))
		status := c.getStatus()
		require.False(c, status.Healthy)
		require.EqualValues(c, 1, status.UnderReplicatedFragments)
		c.requireBlockCount(4)
	})
}

func TestSupersededBlocksOutliveDelayAndCountAsGarbage(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		// The counts assume three copies, and writeBlocks returns after two.
		writeAllCopies := func(firstBlock uint64, blockCount uint32) *wire.FragmentRange {
			put := c.newPut(file, firstBlock, blockCount)
			c.putOn(put, "s0", "s1", "s2")
			require.NoError(c, c.commitPut(put))
			return put.Range
		}
		old := writeAllCopies(0, 4)
		writeAllCopies(1, 2)
		status := c.getStatus()
		require.GreaterOrEqual(c, status.GarbageBytes, uint64(3*2*format.SealedBlockSize))
		require.EqualValues(c, 3*5*format.SealedBlockSize, status.StoredBytes)
		time.Sleep(4 * time.Second)
		require.Equal(c, 3, c.countCopies(old))
		c.requireBlockCount(5)
		require.Zero(c, c.countCopies(old))
	})
}

func TestOrphansAreDeleted(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		aborted, expired, partial, late := c.newPut(file, 0, 1), c.newPut(file, 1, 1), c.newPut(file, 2, 3), c.newPut(file, 8, 1)
		expired.Operation.Session = mustCall(c, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{}).Id
		for _, put := range []*wire.PutRequest{aborted, expired, partial, late} {
			c.putOn(put, "s0", "s1", "s2")
		}
		mustCall(c, getShard(aborted.Range), wire.Abort, &wire.AbortRequest{Shard: getShard(aborted.Range), Operation: aborted.Operation})
		require.GreaterOrEqual(c, c.getStatus().GarbageBytes, uint64(3*format.SealedBlockSize))
		partial.Range.FirstBlock, partial.Range.BlockCount = 3, 1
		require.NoError(c, c.commitPut(partial))
		require.NoError(c, c.commitPut(late))
		c.writeBlocks(file, 8, 1)
		c.requireBlockCount(3)

		// A duplicate of a put arrives after its version was deleted.
		c.putOn(late, "s0")
		c.requireBlockCount(3)
	})
}

// A put can take any time, so neither its age nor a reconciliation nor a restart may remove it.
func TestTrapSlowPutIsNotAborted(t *testing.T) {
	configure := func(c *testCluster) { c.storageConfig.ReconcileInterval = 20 * time.Second }
	runCluster(t, 3, configure, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 2)
		c.putOn(put, "s0", "s1")
		time.Sleep(time.Minute)
		c.startServer("s0", c.crashServer("s0"))
		time.Sleep(2 * time.Minute)
		require.Equal(c, 2, c.countCopies(put.Range))
		require.NoError(c, c.commitPut(put))
		c.requireBlockCount(3)
	})
}

func TestPinnedBlocksSurviveReconciliation(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		pinned := c.writeBlocks(file, 0, 2)
		operation := c.newPut(file, 0, 1).Operation
		mustCall(c, getShard(pinned), wire.Pin, &wire.PinRequest{Volume: testVolume, File: file[:], Operation: operation})
		c.writeBlocks(file, 0, 2)
		c.startServer("s0", c.crashServer("s0"))
		c.crashServer("s1")
		c.startServer("s1", nil)
		time.Sleep(30 * time.Second)
		require.Equal(c, 3, c.countCopies(pinned))
		mustCall(c, getShard(pinned), wire.Unpin, &wire.UnpinRequest{Volume: testVolume, File: file[:], Pin: &wire.PinID{Session: operation.Session, Sequence: operation.Sequence}})
		time.Sleep(time.Second)
		c.requireBlockCount(3)
	})
}

func TestOldAndEmptyDisksHeal(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprintf("empty=%t", isEmpty), func(t *testing.T) {
			runCluster(t, 3, nil, func(c *testCluster) {
				w := c.newWorkload(1)
				w.writeFor(3 * time.Second)
				var disk *vfs.MemFS
				if !isEmpty {
					disk = c.copyDisk("s0")
				}
				w.writeFor(3 * time.Second)
				// The earlier incarnation acknowledges this put, which commits after the reconciliation.
				put := c.newPut(w.files[0], 100, 1)
				c.putOn(put, "s0", "s1")

				c.crashServer("s0")
				status := c.getStatus()
				require.False(c, status.Healthy)
				require.NotZero(c, status.UnderReplicatedFragments)

				// Without its peers, the server cannot heal and must say so.
				c.net.Partition([]string{"s0"}, []string{"s1", "s2"})
				c.startServer("s0", disk)
				for range 10 {
					status = c.getStatus()
					require.False(c, status.Healthy)
					require.NotZero(c, status.UnderReplicatedFragments)
					time.Sleep(time.Second)
				}
				c.net.Heal()
				c.waitUntilHealthy()
				require.NoError(c, c.commitPut(put))
				w.blocks[[2]uint64{0, 100}] = true
				w.requireConvergence()
			})
		})
	}
}

func TestTrimmedCursorLeadsToReconciliation(t *testing.T) {
	configure := func(c *testCluster) { c.metaConfig.FeedRetention = 2 * time.Second }
	runCluster(t, 3, configure, func(c *testCluster) {
		w := c.newWorkload(2)
		w.writeFor(2 * time.Second)
		c.net.Partition([]string{"s0"}, []string{"meta", "client"})
		w.writeFor(15 * time.Second)
		time.Sleep(5 * time.Second)
		c.net.ResetConnections("s0")
		c.net.Heal()
		w.requireConvergence()
	})
}

func TestFullQueuesOverflowWithoutLoss(t *testing.T) {
	configure := func(c *testCluster) { c.storageConfig.MaxMissingRanges, c.storageConfig.MaxDelayedDeletions = 2, 2 }
	runCluster(t, 3, configure, func(c *testCluster) {
		w := c.newWorkload(3)
		c.net.Partition([]string{"s0"}, []string{"client"})
		for range 5 {
			w.writeFor(time.Second)
			require.LessOrEqual(c, len(c.servers["s0"].missing.peek(time.Now().Add(time.Hour), pageSize)), 2)
		}
		c.net.ResetConnections("s0")
		c.net.Heal()
		w.requireConvergence()
	})
}

func TestFeedIsFollowedWhilePeersAreUnreachable(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		old := c.writeBlocks(file, 0, 1)
		c.net.Partition([]string{"s0"}, []string{"s1", "s2"})
		for _, firstBlock := range []uint64{1, 0} {
			put := c.newPut(file, firstBlock, 1)
			c.putOn(put, "s1", "s2")
			require.NoError(c, c.commitPut(put))
			time.Sleep(2 * time.Second)
		}
		time.Sleep(5 * time.Second)
		require.Zero(c, c.countCopies(old))
		c.net.Heal()
		c.requireBlockCount(3)
	})
}

// Each round applies one fault under load, and the cluster must converge before the next.
func TestRandomFaultsConverge(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			configure := func(c *testCluster) {
				c.metaConfig.Cluster.EvictionDelay, c.metaConfig.Cluster.MaxMoves, c.metaConfig.FeedRetention = time.Second, 2, 3*time.Second
				c.net.SetFaults(simnet.Faults{MaxDelay: 20 * time.Millisecond, DuplicationRate: 0.01, ReorderRate: 0.02, ReorderDelay: time.Second})
			}
			runCluster(t, 5, configure, func(c *testCluster) {
				w := c.newWorkload(seed)
				for range 5 {
					name := slices.Sorted(maps.Keys(c.servers))[w.random.IntN(len(c.servers))]
					disks := []*vfs.MemFS{nil, c.copyDisk(name)}
					w.writeFor(time.Second)
					duration := time.Duration(w.random.IntN(6000)) * time.Millisecond
					switch w.random.IntN(3) {
					case 0:
						disks = append(disks, c.crashServer(name))
						w.writeFor(duration)
						c.startServer(name, disks[w.random.IntN(len(disks))])
					case 1:
						c.net.Pause(name)
						w.writeFor(duration)
						c.net.Resume(name)
					case 2:
						c.drainServer(name, false)
						w.writeFor(duration)
						c.drainServer(name, true)
					}
					w.writeFor(time.Second)
					require.Zero(c, c.runFsck().UnreadableBlockCount)
					c.waitUntilHealthy()
				}
				w.requireConvergence()
			})
		})
	}
}

// A block is resolved as referenced, superseded, deleted and put again. The old answer must not confirm
// the new copy, which no later change would delete.
func TestStaleResolutionDoesNotConfirmLateCopy(t *testing.T) {
	configure := func(c *testCluster) { c.storageConfig.DeletionDelay = time.Millisecond }
	runCluster(t, 3, configure, func(c *testCluster) {
		file, server := c.createFile(0), c.servers["s0"]
		late, aborted := c.newPut(file, 0, 1), c.newPut(file, 1, 1)
		c.putOn(late, "s1", "s2")
		require.NoError(c, c.commitPut(late))
		require.NoError(c, server.followFeed(c.newContext(), server.assignment.Load().followers[getShard(late.Range)-1]))
		c.putOn(late, "s0")
		c.putOn(aborted, "s0")
		mustCall(c, getShard(aborted.Range), wire.Abort, &wire.AbortRequest{Shard: getShard(aborted.Range), Operation: aborted.Operation})

		// The garbage makes findGarbage wait for a heartbeat between the answer and the confirmation.
		require.NoError(c, server.heartbeats.lock.Acquire(c.newContext(), 1))
		unconfirmed, err := server.store.ListUnconfirmed(nil, time.Now().Add(time.Second), pageSize)
		require.NoError(c, err)
		result := make(chan error, 1)
		go func() {
			_, err := server.findGarbage(c.Context(), unconfirmed, fragment.Delete)
			result <- err
		}()
		synctest.Wait()
		c.writeBlocks(file, 0, 1)
		time.Sleep(1500 * time.Millisecond)
		require.Zero(c, c.countCopies(late.Range))
		c.putOn(late, "s0")
		server.heartbeats.lock.Release(1)
		require.NoError(c, <-result)
		c.requireBlockCount(2)
	})
}

// A resumed restore puts a write ID again, under a new operation, once its first copies are deleted.
// A reconciliation can have queued a second deletion of those copies.
func TestTrapQueuedDeletionSparesLaterPutOfSameWriteID(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file, names := c.createFile(0), []string{"s0", "s1", "s2"}
		put := c.newPut(file, 0, 2)
		c.putOn(put, names...)
		mustCall(c, getShard(put.Range), wire.Abort, &wire.AbortRequest{Shard: getShard(put.Range), Operation: put.Operation})
		time.Sleep(7 * time.Second)
		for _, name := range names {
			require.NoError(c, c.servers[name].Close())
			c.net.Crash(name)
			c.startServer(name, c.disks[name])
		}
		time.Sleep(4500 * time.Millisecond) // OrphanAge has passed, but DeletionDelay has not.
		require.Zero(c, c.countCopies(put.Range))

		put.Operation = c.newPut(file, 0, 2).Operation
		c.putOn(put, names...)
		require.NoError(c, c.commitPut(put))
		time.Sleep(10 * time.Second)
		require.Equal(c, 3, c.countCopies(put.Range))
		c.requireBlockCount(3)
	})
}

// After a start, an orphan resolution confirms a block that a reconciliation has just listed as
// unconfirmed. The block is superseded before the feed's cursor is set, so only the reconciliation's
// deletion names it.
func TestBlockSupersededBeforeFeedStartsIsDeleted(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file, server := c.createFile(0), c.servers["s0"]
		// The test skips records of the feed without the listing that follows a real start. So none of them
		// may add a block that s0 lacks: the feed is read up to here, and each later put waits for s0.
		c.waitUntilHealthy()
		put := c.newPut(file, 0, 1)
		follower := server.assignment.Load().followers[getShard(put.Range)-1]
		require.NoError(c, follower.lock.Acquire(c.newContext(), 1))
		c.putOn(put, "s0", "s1", "s2")
		require.NoError(c, c.commitPut(put))
		listed, err := server.store.GetInfo(c.parseRange("s0", put.Range).Key())
		require.NoError(c, err)
		_, err = server.findGarbage(c.Context(), []fragment.Info{listed}, fragment.Erase)
		require.NoError(c, err)

		overwrite := c.newPut(file, 0, 1)
		c.putOn(overwrite, "s0", "s1", "s2")
		require.NoError(c, c.commitPut(overwrite))
		follower.cursor.Store(mustCall(c, follower.shard, wire.ReadChanges, &wire.ReadChangesRequest{Shard: follower.shard, Cursor: noCursor}).NewestIndex)
		follower.lock.Release(1)
		garbage, err := server.findGarbage(c.Context(), []fragment.Info{listed}, fragment.Erase)
		require.NoError(c, err)
		require.NoError(c, server.scheduleDeletions(garbage, time.Now()))
		c.requireBlockCount(2)
	})
}
