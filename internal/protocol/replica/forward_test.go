package replica_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (c *fakeCluster) putFragment(t *testing.T) error {
	request := &wire.PutRequest{Range: newRange(0, 1), SealedBlocks: newBlock(0)}
	_, err := c.client.Put(newContext(t), request)
	return err
}

func (c *fakeCluster) enableForwarding(t *testing.T) {
	c.hasReceiptKeys.Store(true)
	_, err := c.putBlock(t, 0) // It fetches the keys.
	require.NoError(t, err)
	time.Sleep(roundTrip)
}

func countForwards(s *fakeStorage) int { return s.forwardCount }

func TestForwardingRequiresReceiptKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putFragment(t))
		require.Equal(t, []int{0, 0, 0, 0, 0}, c.getCounts(countForwards))
		c.enableForwarding(t)
		require.NoError(t, c.putFragment(t))
		require.Equal(t, []int{0, 0, 1, 0, 0}, c.getCounts(countForwards))
	})
}

func TestPutGoesToTheServerThatSuppliedItsBase(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.enableForwarding(t)
		for range 3 {
			require.NoError(t, c.getBlocks(t, 0))
			require.NoError(t, c.putFragment(t))
			require.Equal(t, c.getCounts(func(s *fakeStorage) int { return s.getCount }), c.getCounts(countForwards))
		}
		require.Equal(t, []int{1, 1, 1, 0, 0}, c.getCounts(countForwards))
	})
}

func TestOnlyValidReceiptsCountTowardQuorum(t *testing.T) {
	// The forwarder is s1, and its first peer is s2.
	for name, test := range map[string]struct {
		computeReceipt func(authenticator []byte) []byte
		expected       error
	}{
		"valid":             {receipt.Key("s2").ComputeReceipt, nil},
		"empty":             {func([]byte) []byte { return nil }, errcode.NoSpace},
		"the authenticator": {func(authenticator []byte) []byte { return authenticator }, errcode.NoSpace},
		"forwarder's key":   {receipt.Key("s1").ComputeReceipt, errcode.NoSpace},
		"another put":       {func([]byte) []byte { return receipt.Key("s2").ComputeReceipt(make([]byte, 32)) }, errcode.NoSpace},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.enableForwarding(t)
				c.withLock(func() {
					c.servers[0].putErr, c.servers[2].putErr = errcode.NoSpace, errcode.NoSpace
					c.servers[1].computeReceipt = test.computeReceipt
				})
				require.ErrorIs(t, c.putFragment(t), test.expected)
				require.Equal(t, []int{0, 1, 0, 0, 0}, c.getCounts(countForwards))
			})
		})
	}
}

// A storage server of feature level 2 refuses the authenticator of level 3, which has 24 bytes.
func TestAuthenticatorFollowsLevelOfStorageServers(t *testing.T) {
	for level, expectedSize := range map[uint32]int{format.FeatureLevel2: 32, format.FeatureLevel3: 24} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.enableForwarding(t)
			c.moveGroup([]uint32{0, 1, 2}, nil)
			var actualSize int
			c.withLock(func() {
				c.placement.FeatureLevel, c.placement.MetaFeatureLevel = level, format.FeatureLevel3
				for index := range c.servers {
					c.servers[index].computeReceipt = func(authenticator []byte) []byte {
						actualSize = len(authenticator)
						return nil
					}
				}
			})
			for range 2 { // The first put fetches the map.
				require.NoError(t, c.putFragment(t))
			}
			c.withLock(func() { require.Equal(t, expectedSize, actualSize, "level %d", level) })
		})
	}
}

func TestFailedPeerGetsDirectPutDespiteQuorum(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.enableForwarding(t)
		c.withLock(func() {
			c.servers[1].computeReceipt, c.servers[1].hasSecondPeerFailed = receipt.Key("s2").ComputeReceipt, true
		})
		_, err := c.putBlock(t, 1)
		require.NoError(t, err)
		require.Equal(t, []int{2, 1, 1, 0, 0}, c.getCounts(countFragments))
	})
}

// A forwarder that is given up on doubles the servers' writes, so that must stay rare while all servers are slow.
func TestForwardingPausesWhileServersAreCongested(t *testing.T) {
	for name, delay := range map[string]time.Duration{"nearby": roundTrip / 2, "distant": 15 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.net.SetFaults(simnet.Faults{MinDelay: delay})
				c.net.ResetConnections("client")
				c.enableForwarding(t)
				countForwardedPuts := func(putLatency time.Duration) (total int) {
					c.withLock(func() {
						for index := range c.servers {
							c.servers[index].putLatency, c.servers[index].forwardCount = putLatency, 0
						}
					})
					for range 20 {
						require.NoError(t, c.putFragment(t))
					}
					for _, count := range c.getCounts(countForwards) {
						total += count
					}
					return total
				}
				require.Equal(t, 1, countForwardedPuts(400*time.Millisecond))
				time.Sleep(10 * time.Second)
				require.NotZero(t, countForwardedPuts(0))
			})
		})
	}
}

func TestPutIsDirectOnlyIfForwardingTakesLonger(t *testing.T) {
	for name, test := range map[string]struct {
		clientRoundTrip, serverRoundTrip time.Duration
		blockCount, putCount             int
		expectedForwardCount             int
	}{
		"client among the servers":      {roundTrip, roundTrip, 1, 1, 0},
		"servers of an earlier release": {roundTrip, 0, 1, 1, 1},
		"client far from the servers":   {roundTrip, roundTrip / 4, 1, 1, 1},
		"distant client and servers":    {30 * time.Millisecond, 30 * time.Millisecond, 1, 1, 1},
		"copies take over a round trip": {roundTrip / 10, roundTrip / 10, 4, 1, 1},
		"9 blocks":                      {roundTrip, roundTrip, 9, 1, 1},
		"40 puts in flight":             {roundTrip, roundTrip, 1, 40, 32},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.net.SetFaults(simnet.Faults{MinDelay: test.clientRoundTrip / 2})
				c.net.ResetConnections("client")
				c.serverRoundTrip.Store(int64(test.serverRoundTrip))
				c.enableForwarding(t)
				var puts sync.WaitGroup
				for range test.putCount {
					puts.Go(func() {
						request := &wire.PutRequest{Range: newRange(0, test.blockCount), SealedBlocks: make([]byte, test.blockCount*format.SealedBlockSize)}
						_, err := c.client.Put(newContext(t), request)
						assert.NoError(t, err)
					})
					synctest.Wait()
				}
				puts.Wait()
				counts := c.getCounts(countForwards)
				require.Equal(t, test.expectedForwardCount, counts[0]+counts[1]+counts[2])
			})
		})
	}
}

func TestPutIsForwardedWhileGetsAreSlow(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.serverRoundTrip.Store(int64(roundTrip))
		c.hasValidReceipts.Store(true)
		c.enableForwarding(t)
		countForwardedPuts := func(delay time.Duration) int {
			c.net.SetFaults(simnet.Faults{MinDelay: delay})
			for range 30 {
				require.NoError(t, c.getBlocks(t, 0))
			}
			before := c.getCounts(countForwards)
			require.NoError(t, c.putFragment(t))
			after := c.getCounts(countForwards)
			return after[0] + after[1] + after[2] - before[0] - before[1] - before[2]
		}
		require.Equal(t, 0, countForwardedPuts(3*time.Millisecond/2))
		require.Equal(t, 1, countForwardedPuts(3*time.Millisecond))
		require.Equal(t, 0, countForwardedPuts(3*time.Millisecond/2))
	})
}
