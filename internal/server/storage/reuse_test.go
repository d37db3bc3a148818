package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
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
