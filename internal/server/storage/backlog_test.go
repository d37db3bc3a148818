package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The copies that s0 forwards to s2 fall behind, and s1 then fails. Repair supplies those that were dropped.
func TestForwardedPutDoesNotWaitForThirdCopies(t *testing.T) {
	configure := func(c *testCluster) {
		disableEviction(c)
		c.storageConfig.CallTimeout = time.Minute
	}
	runCluster(t, 3, configure, func(c *testCluster) {
		const fragmentCount = 15
		file := c.createFile(1)
		c.waitUntilHealthy()
		c.net.SetLinkFaults("s0", "s2", simnet.Faults{BytesPerSecond: 1 << 20})
		writeThroughForwarder := func(firstBlock uint64, blockCount uint32) {
			put := c.newPut(file, firstBlock, blockCount)
			for _, name := range []string{"s1", "s2"} {
				key, err := wire.GetReceiptKey.Call(c.newContext(), c.pool, name+":1", &wire.ReceiptKeyRequest{})
				require.NoError(c, err)
				put.Forwards = append(put.Forwards, &wire.PutForward{Server: name, Authenticator: receipt.Key(key.Key).Expand().AuthenticatePut(put)})
			}
			if blockCount == 1 {
				c.crashServer("s1")
			}
			response, err := wire.Put.Call(c.newContext(), c.pool, "s0:1", put)
			require.NoError(c, err)
			require.True(c, slices.ContainsFunc(response.Forwards, func(result *wire.ForwardResult) bool { return len(result.Receipt) > 0 }), "no peer has a copy")
			require.NoError(c, c.commitPut(put))
		}
		for index := range uint64(fragmentCount) {
			writeThroughForwarder(index*format.FragmentBlocks, format.FragmentBlocks)
		}
		startTime := time.Now()
		writeThroughForwarder(fragmentCount*format.FragmentBlocks, 1)
		require.Less(c, time.Since(startTime), 8*time.Second, "the socket buffers take 4 s")

		c.startServer("s1", c.disks["s1"])
		time.Sleep(time.Minute)
		report := c.runFsck()
		require.EqualValues(c, 2+fragmentCount*format.FragmentBlocks, report.BlockCount)
		require.Zero(c, report.UnderReplicatedBlockCount)
	})
}
