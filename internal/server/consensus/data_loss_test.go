package consensus

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// dropLoggedEntries makes a checkpoint after which the log of s has no entry.
func dropLoggedEntries(t *testing.T, s *testServer) {
	time.Sleep(time.Second)
	n := s.node.Load()
	require.NoError(t, n.log.Rotate())
	require.NoError(t, n.log.Rotate())
	require.NoError(t, n.truncateLog())
}

// dropLoggedEntriesWithoutIndices is dropLoggedEntries of the fourth release, which logs no stored index.
func dropLoggedEntriesWithoutIndices(t *testing.T, s *testServer) {
	time.Sleep(time.Second)
	n := s.node.Load()
	require.NoError(t, n.log.Rotate())
	dropSegmentsWithoutIndices(t, n, n.getActiveSegment())
}

// dropSegmentsWithoutIndices makes a checkpoint of the fourth release that removes the log before segment.
func dropSegmentsWithoutIndices(t *testing.T, n *Node, segment uint64) {
	for _, g := range n.getGroups() {
		require.True(t, g.lock())
		g.writer.writeRecord(nil)
		g.unlock()
	}
	require.NoError(t, errors.Join(n.database.Persist(), n.log.Sync(), n.log.RemoveBefore(segment)))
}

// damageLastManifestRecord flips a bit on the disk of a stopped server.
func damageLastManifestRecord(t *testing.T, s *testServer) {
	statePath := path.Join(testDirectory, stateDirectoryName)
	description, err := pebble.Peek(statePath, s.disk)
	require.NoError(t, err)
	file, err := s.disk.Open(description.ManifestFilename)
	require.NoError(t, err)
	manifest, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	manifest[len(manifest)-1] ^= 1
	require.NoError(t, disk.WriteFile(s.disk, statePath, path.Base(description.ManifestFilename), manifest))
}

// In each case n1 and n2 commit without n3. Then n1 loses that commit, and meets only n3.
func TestServerThatHasLostSyncedDataVotesInNoGroup(t *testing.T) {
	statePath, logPath := path.Join(testDirectory, stateDirectoryName), path.Join(testDirectory, logDirectoryName)
	for name, commitAndLose := range map[string]func(t *testing.T, c *testCluster, s *testServer){
		"older database": func(t *testing.T, c *testCluster, s *testServer) {
			dropLoggedEntries(t, s)
			oldDisk := c.copyDisk(s)
			c.commitToShard("b")
			dropLoggedEntries(t, s)
			c.crash(c.servers...)
			require.NoError(t, s.disk.RemoveAll(statePath))
			_, err := vfs.Clone(oldDisk, s.disk, statePath, statePath, vfs.CloneSync)
			require.NoError(t, err)
		},
		"damaged manifest beside the log of an earlier release": func(t *testing.T, c *testCluster, s *testServer) {
			dropLoggedEntriesWithoutIndices(t, s)
			c.commitToShard("b")
			dropLoggedEntriesWithoutIndices(t, s)
			c.crash(c.servers...)
			damageLastManifestRecord(t, s)
		},
		"missing segment": func(t *testing.T, c *testCluster, s *testServer) {
			require.NoError(t, s.node.Load().log.Rotate())
			c.commitToShard("b")
			require.NoError(t, s.node.Load().log.Rotate())
			c.crash(c.servers...)
			names, err := s.disk.List(logPath)
			require.NoError(t, err)
			names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return path.Ext(name) != ".sealed" })
			require.NoError(t, s.disk.Remove(path.Join(logPath, names[1])))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3, groupCount: 2}, func(t *testing.T, c *testCluster) {
				damaged, lagging := c.servers[0], c.servers[2]
				c.commitToShard("a")
				time.Sleep(time.Second)
				c.crash(lagging)
				commitAndLose(t, c, damaged)
				for range 2 { // The second start follows a checkpoint, which hides the loss.
					c.start(damaged, lagging)
					for _, s := range []*testServer{damaged, lagging} {
						_, err := s.node.Load().handleResume(t.Context(), rpc.Peer{}, &wire.ResumeRequest{})
						require.NoError(t, err)
					}
					c.requireNoLeader(c.servers)
					require.Nil(t, findLeader(c.servers, 1))
					dropLoggedEntries(t, damaged)
					c.crash(damaged, lagging)
				}
				c.start(c.servers...)
				c.requireShard(c.servers, "a", "b")
				time.Sleep(time.Second)
				c.crash(damaged)
				c.start(damaged)
				require.False(t, damaged.getStatus().Empty)
			})
		})
	}
}

// An intact database can be older too, and the log of an earlier release does not show that if every group was idle.
func TestUncheckedStoreIsNotProvenCurrent(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2}, func(t *testing.T, c *testCluster) {
		s := c.servers[0]
		restartCleanly := func() (hasProof bool) {
			s.node.Load().RequireFeatureLevel(format.FeatureLevel3)
			time.Sleep(2 * registrationInterval)
			require.NoError(t, s.node.Load().Close())
			c.crash(s)
			c.start(s)
			require.False(t, s.getStatus().Empty)
			c.waitUntilCaughtUp(s)
			return s.node.Load().continuity.inheritedTopology != nil
		}
		c.commitToShard("a")
		require.True(t, restartCleanly())
		dropLoggedEntriesWithoutIndices(t, s)
		require.False(t, restartCleanly())
		require.True(t, restartCleanly())
		dropLoggedEntriesWithoutIndices(t, s)
		c.commit("a") // Only the shard is idle.
		require.True(t, restartCleanly())
		dropLoggedEntries(t, s)
		require.True(t, restartCleanly())
	})
}

// The older database is one that Pebble has flushed between the write-backs of groups 0 and 1.
func TestPartlyWrittenOlderDatabaseIsNotProvenCurrent(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2}, func(t *testing.T, c *testCluster) {
		s, statePath := c.servers[0], path.Join(testDirectory, stateDirectoryName)
		n := s.node.Load()
		n.RequireFeatureLevel(format.FeatureLevel3)
		c.commitToShard("a")
		time.Sleep(2 * registrationInterval)
		dropLoggedEntriesWithoutIndices(t, s)
		oldDisk := s.disk.CrashClone(vfs.CrashCloneCfg{})
		c.commitToShard("b")
		c.waitUntilCaughtUp(s)
		time.Sleep(time.Second)
		require.NoError(t, n.log.Rotate())
		segment := n.getActiveSegment()
		c.commit("c")
		time.Sleep(time.Second)

		oldDatabase, err := kv.Open(oldDisk, statePath, n.config.Database)
		require.NoError(t, err)
		store, values := s.getGroup(0).store, map[string][]byte{}
		require.NoError(t, store.View(func(reader kv.Reader) error {
			reader.Scan(nil, nil, func(key, value []byte) bool { values[string(key)] = bytes.Clone(value); return true })
			return nil
		}))
		index, term := store.Applied()
		require.NoError(t, oldDatabase.Store(0).Update(index, term, func(writer kv.Writer) {
			for key, value := range values {
				writer.Set([]byte(key), value)
			}
		}))
		oldShardIndex, _ := oldDatabase.Store(1).Applied()
		shardIndex, _ := s.getGroup(1).store.Applied()
		require.Less(t, oldShardIndex, shardIndex)
		require.NoError(t, errors.Join(oldDatabase.Persist(), oldDatabase.Close()))

		dropSegmentsWithoutIndices(t, n, segment)
		require.NoError(t, n.Close())
		c.crash(s)
		require.NoError(t, s.disk.RemoveAll(statePath))
		_, err = vfs.Clone(oldDisk, s.disk, statePath, statePath, vfs.CloneSync)
		require.NoError(t, err)
		c.start(s)
		hasProof := s.node.Load().continuity.inheritedTopology != nil && !s.getStatus().Empty
		knownbug.ExpectFailure(t, "seg6", func(t require.TestingT) {
			require.False(t, hasProof, "the shard's store ends at entry %d, but had stored entry %d", oldShardIndex, shardIndex)
		})
	})
}

func TestDeletedReplicaIsNoLoss(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 4, groupCount: 2, replicaCount: 3}, func(t *testing.T, c *testCluster) {
		c.commitToShard("a")
		holders := c.listHolders(1)
		moved := holders[0]
		dropLoggedEntries(t, moved)
		c.commitToShard("b")
		for _, target := range [][]*testServer{c.listOthers(moved), holders} {
			c.startMove(1, target)
			c.finishMoves()
			c.crash(moved)
			c.start(moved)
			require.False(t, moved.getStatus().Empty)
			c.requireShard(target, "a", "b")
		}
	})
}

func TestLoneServerRemembersDamagedManifestOfEarlierRelease(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		s := c.servers[0]
		for _, command := range []string{"a", "b", "c"} { // A compaction follows the second flush, so the third is the last record.
			c.commit(command)
			dropLoggedEntriesWithoutIndices(t, s)
		}
		c.crash(s)
		damageLastManifestRecord(t, s)
		markerPath := path.Join(testDirectory, stateDirectoryName, invalidManifestFileName)
		for range 3 { // The first start replaces the manifest.
			require.ErrorContains(t, c.startServer(s), markerPath)
			s.disk = c.copyDisk(s)
		}
		require.NoError(t, s.disk.Remove(markerPath))
		c.start(s)
	})
}

func TestLoneServerStartsAfterFailedReadOfManifest(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		s := c.servers[0]
		c.commit("a")
		dropLoggedEntriesWithoutIndices(t, s)
		c.crash(s)
		s.isManifestUnreadable.Store(true)
		require.ErrorIs(t, c.startServer(s), syscall.EIO)
		s.isManifestUnreadable.Store(false)
		c.start(s)
		list, err := readList(c.waitForLeader(c.servers, 0).getGroup(0))
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, list)
	})
}

func TestLoneServerAcceptsTornManifestThatLogCovers(t *testing.T) {
	for name, dropEntries := range map[string]func(*testing.T, *testServer){"current release": dropLoggedEntries, "earlier release": dropLoggedEntriesWithoutIndices} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
				s := c.servers[0]
				c.commit("a")
				dropEntries(t, s)
				c.commit("b")
				require.NoError(t, s.node.Load().database.Persist())
				c.crash(s)
				damageLastManifestRecord(t, s)
				c.start(s)
				list, err := readList(c.waitForLeader(c.servers, 0).getGroup(0))
				require.NoError(t, err)
				require.Equal(t, []string{"a", "b"}, list)
				_, err = s.disk.Stat(path.Join(testDirectory, stateDirectoryName, invalidManifestFileName))
				require.ErrorIs(t, err, fs.ErrNotExist)
			})
		})
	}
}
