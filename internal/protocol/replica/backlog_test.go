package replica_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// queueThirdCopies leaves about 20 s of third copies in the send queue of s1 and in its socket buffers, which take 4 s of them.
func (c *fakeCluster) queueThirdCopies(t *testing.T, blockCount int, timeout time.Duration) (putCount int) {
	c.net.SetLinkFaults("client", "s1", simnet.Faults{MinDelay: roundTrip / 2, BytesPerSecond: 1 << 20})
	putCount = 24 * format.FragmentBlocks / blockCount
	for index := range putCount {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err := c.client.Put(ctx, &wire.PutRequest{Range: newRange(uint64(1+index*blockCount), blockCount), SealedBlocks: bytes.Repeat(newBlock(1), blockCount)})
		cancel()
		require.NoError(t, err)
	}
	return putCount
}

func TestSmallPutDoesNotWaitForThirdCopies(t *testing.T) {
	for name, test := range map[string]struct {
		blockCount int
		timeout    time.Duration
	}{
		"small copies":   {4, time.Minute},
		"large copies":   {format.FragmentBlocks, time.Minute},
		"expired copies": {format.FragmentBlocks, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.queueThirdCopies(t, test.blockCount, test.timeout)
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
		putCount := c.queueThirdCopies(t, format.FragmentBlocks, time.Minute)
		time.Sleep(30 * time.Second)
		require.Equal(t, []int{putCount, putCount, putCount, 0, 0}, c.getCounts(countFragments))
	})
}
