package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

func TestSecondCommitOfWriteIDDeletesNothing(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		blocks := c.writeBlocks(file, 0, 2)
		put := c.newPut(file, 1, 1)
		put.Range.WriteId = blocks.WriteId
		require.ErrorIs(c, c.commitPut(put), errcode.InvalidArgument)
		time.Sleep(time.Minute)
		c.requireBlockCount(3)
	})
}

// A put finds the blocks of its write ID stored, so it writes nothing. The deletion was decided before it.
func TestDeletionOfAnyAgeSparesPendingPut(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 2)
		r := c.parseRange("s0", put.Range)
		for name, server := range c.servers {
			require.NoError(c, server.storeCopy(c.newContext(), r, put.SealedBlocks))
			_, err := server.store.Apply([]fragment.Change{{Kind: fragment.Confirm, Key: r.Key(), Blocks: r.Blocks()}})
			require.NoError(c, err)
			c.putOn(put, name)
			require.NoError(c, server.scheduleFeedDeletions([]fragment.Change{{Kind: fragment.Delete, Key: r.Key(), Blocks: r.Blocks()}}, time.Time{}))
		}
		time.Sleep(20 * time.Second)
		require.NoError(c, c.commitPut(put))
		c.requireBlockCount(3)
	})
}
