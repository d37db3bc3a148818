package storage

import (
	"bytes"
	"context"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// markDamaged has the effect of a failed checksum in one block of a range.
func (c *testCluster) markDamaged(name string, blocks *wire.FragmentRange, blockIndex uint64) {
	r := c.parseRange(name, blocks)
	r.FirstBlock, r.BlockCount = blockIndex, 1
	require.NoError(c, c.servers[name].store.MarkDamaged(r))
}

func (c *testCluster) reportDamage(name string, blocks *wire.FragmentRange) error {
	_, err := wire.ReportDamage.Call(c.newContext(), c.pool, name+":1", &wire.ReportDamageRequest{Range: blocks})
	return err
}

// writeWithBadCopies commits two blocks, of which the second has a valid checksum but a flipped bit
// on badServers.
func (c *testCluster) writeWithBadCopies(file format.FileID, goodServers, badServers []string) *wire.FragmentRange {
	put := c.newPut(file, 0, 2)
	c.putOn(put, goodServers...)
	put.SealedBlocks[format.SealedBlockSize] ^= 1
	c.putOn(put, badServers...)
	require.NoError(c, c.commitPut(put))
	return put.Range
}

func (c *testCluster) listQuarantine(name string) []string {
	names, err := c.disks[name].List(c.servers[name].getQuarantineDirectory())
	if err != nil {
		require.ErrorIs(c, err, fs.ErrNotExist)
	}
	return names
}

func TestDamageIsRepairedFromPartialReplicas(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		blocks := c.writeBlocks(c.createFile(0), 0, 4)
		time.Sleep(time.Second)
		c.net.Partition([]string{"s1"}, []string{"s2"})
		for name, blockIndices := range map[string][]uint64{"s0": {0, 1, 2, 3}, "s1": {0}, "s2": {3}} {
			for _, blockIndex := range blockIndices {
				c.markDamaged(name, blocks, blockIndex)
			}
		}
		require.False(c, c.getStatus().Healthy)
		c.requireBlockCount(5)
	})
}

func TestLostBlockIsReportedUntilOverwritten(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		blocks := c.writeBlocks(file, 0, 4)
		time.Sleep(time.Second)
		for name := range c.servers {
			c.markDamaged(name, blocks, 2)
		}
		time.Sleep(10 * time.Second)
		require.False(c, c.getStatus().Healthy)
		report := c.runFsck()
		require.EqualValues(c, 1, report.UnreadableBlockCount)
		require.EqualValues(c, 2, report.Unreadable[0].FirstBlock)
		require.Zero(c, report.UnderReplicatedBlockCount)
		c.writeBlocks(file, 2, 1)
		c.requireBlockCount(5)
	})
}

func TestFsckFindsAndReportsCopyThatFailsAuthentication(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		c.writeWithBadCopies(c.createFile(0), []string{"s1", "s2"}, []string{"s0"})
		c.runFsck()
		require.Len(c, c.listQuarantine("s0"), 1)
		c.requireBlockCount(3)
	})
}

func TestFalseReportDestroysNothing(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		blocks := c.writeBlocks(c.createFile(0), 0, 2)
		time.Sleep(time.Second)
		for name := range c.servers {
			require.NoError(c, c.reportDamage(name, blocks))
		}
		require.Equal(c, 3, c.countCopies(blocks))
		c.crashServer("s1")
		c.crashServer("s2")
		require.Error(c, c.reportDamage("s0", blocks))
		time.Sleep(10 * time.Second)
		require.Equal(c, 1, c.countCopies(blocks))
	})
}

func TestOutvotedGoodCopyIsKeptWhileReferenced(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		blocks := c.writeWithBadCopies(file, []string{"s0"}, []string{"s1", "s2"})
		require.NoError(c, c.reportDamage("s0", blocks))
		time.Sleep(10 * time.Second)
		names := c.listQuarantine("s0")
		require.Len(c, names, 1)
		quarantined, err := c.disks["s0"].UnsafeGetFileDataBuffer(c.servers["s0"].getQuarantineDirectory() + "/" + names[0])
		require.NoError(c, err)
		require.Equal(c, generateBlocks(blocks)[format.SealedBlockSize:], quarantined)

		c.writeBlocks(file, 1, 1)
		time.Sleep(5 * time.Second)
		require.Empty(c, c.listQuarantine("s0"))
	})
}

func TestScrubFindsFlippedBitAndPeerRepairsIt(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		blocks := c.writeBlocks(c.createFile(0), 0, 2)
		time.Sleep(time.Minute)
		require.NotZero(c, flipBit(c, c.disks["s0"], "/storage", generateBlocks(blocks)[:256]))
		require.NoError(c, c.servers["s0"].store.Scrub(c.newContext()))
		require.EqualValues(c, 1, c.getStatus().UnderReplicatedFragments)
		c.requireBlockCount(3)
	})
}

// flipBit damages the first occurrence of pattern in each file under path, and counts those files.
func flipBit(c *testCluster, disk *vfs.MemFS, path string, pattern []byte) (fileCount int) {
	if names, err := disk.List(path); err == nil {
		for _, name := range names {
			fileCount += flipBit(c, disk, path+"/"+name, pattern)
		}
		return fileCount
	}
	content, err := disk.UnsafeGetFileDataBuffer(path)
	require.NoError(c, err)
	offset := bytes.Index(content, pattern)
	if offset < 0 {
		return 0
	}
	content[offset] ^= 1
	return 1
}

func TestFsckIgnoresBlocksSupersededDuringCheck(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		old := c.writeBlocks(file, 0, 2)
		overwrite := sync.OnceFunc(func() {
			c.writeBlocks(file, 0, 1)
			time.Sleep(10 * time.Second)
		})
		report, err := fsck.Check(c.newContext(), c.pool, c.meta, fsck.Options{Concurrency: 1,
			Authenticate: func(context.Context, *wire.FragmentRange, []byte) error {
				overwrite()
				return nil
			}})
		require.NoError(c, err)
		require.Zero(c, c.countCopies(old))
		require.Equal(c, &fsck.Report{BlockCount: 3}, report)
	})
}
