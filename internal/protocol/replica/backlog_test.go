package replica_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// queueThirdCopies leaves about 20 s of third copies in the send queue of s1 and in its socket buffers, which take 4 s of them.
func (c *fakeCluster) queueThirdCopies(t *testing.T, blockCount int) (putCount int) {
	c.net.SetLinkFaults("client", "s1", simnet.Faults{MinDelay: roundTrip / 2, BytesPerSecond: 1 << 20})
	putCount = 24 * format.FragmentBlocks / blockCount
	for index := range putCount {
		_, err := c.client.Put(newContext(t), &wire.PutRequest{Range: newRange(uint64(1+index*blockCount), blockCount), SealedBlocks: bytes.Repeat(newBlock(1), blockCount)})
		require.NoError(t, err)
	}
	return putCount
}

func TestSmallPutDoesNotWaitForThirdCopies(t *testing.T) {
	for _, blockCount := range []int{4, format.FragmentBlocks} {
		t.Run(fmt.Sprint(blockCount), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.queueThirdCopies(t, blockCount)
				c.net.Crash("s0")
				startTime := time.Now()
				_, err := c.putBlock(t, 0)
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), 8*time.Second)
				c.withLock(func() { require.Equal(t, newBlock(0), c.servers[1].fragments[0]) })
			})
		})
	}
}

func TestThirdCopiesThatDelayNoCallAreDelivered(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		putCount := c.queueThirdCopies(t, format.FragmentBlocks)
		time.Sleep(30 * time.Second)
		require.Equal(t, []int{putCount, putCount, putCount, 0, 0}, c.getCounts(countFragments))
	})
}
