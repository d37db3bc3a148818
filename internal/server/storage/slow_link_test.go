package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A fragment takes longer than the CallTimeout of a server and of fsck.
var oneMegabitLink = simnet.Faults{MinDelay: 25 * time.Millisecond, SharedBytesPerSecond: 125_000}

const slowFragmentCount = 6

func (c *testCluster) writeFragments() {
	file := c.createFile(1)
	for index := range uint64(slowFragmentCount) {
		c.writeBlocks(file, index*format.FragmentBlocks, format.FragmentBlocks)
	}
}

func TestServerOnSlowLinkIsRepaired(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		c.writeFragments()
		c.crashServer("s1")
		c.net.SetHostFaults("s1", oneMegabitLink)
		c.startServer("s1", nil)
		time.Sleep(slowFragmentCount * 10 * time.Second)
		require.EqualValues(c, (1+slowFragmentCount*format.FragmentBlocks)*format.SealedBlockSize, c.servers["s1"].store.GetStats().LiveBytes)
	})
}

func TestFsckOnSlowLinkFindsNoProblem(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		c.writeFragments()
		c.waitUntilHealthy()
		c.net.SetHostFaults("client", oneMegabitLink)
		report, err := fsck.Check(c.Context(), c.pool, c.meta, fsck.Options{Authenticate: authenticateBlocks})
		require.NoError(c, err)
		require.Equal(c, &fsck.Report{BlockCount: 1 + slowFragmentCount*format.FragmentBlocks}, report)
	})
}
