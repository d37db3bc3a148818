package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (c *testCluster) lockNewFile(sessionID uint64) format.FileID {
	file := newFileID()
	mustCall(c, contentShard, wire.UpdateLocks, &wire.UpdateLocksRequest{Volume: testVolume, File: file[:], Operation: c.newOperation(sessionID), SealedLocks: []byte("lock")})
	return file
}

// requireLockEndsPromptly ends all sessions up to a new one that holds a lock, with the servers 50 ms apart.
func (c *testCluster) requireLockEndsPromptly() {
	const roundTrip = 50 * time.Millisecond
	sessionID := c.openSession()
	file := c.lockNewFile(sessionID)
	for index, config := range c.configs {
		c.network.SetLinkFaults(config.Name, c.configs[(index+1)%len(c.configs)].Name, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
	}
	for _, shard := range []uint32{volumeShard, contentShard} {
		c.proposeOnLeader(shard, kindSetLiveSessions, &wire.LiveSessions{Version: 1 << 20, HighestId: sessionID})
	}
	start := time.Now()
	c.waitUntil("the lock is dropped", func() bool {
		return len(mustCall(c, contentShard, wire.ReadLocks, &wire.ReadLocksRequest{Volume: testVolume, File: file[:]}).Records) == 0
	})
	require.Less(c, time.Since(start), c.servers[0].config.PollInterval+12*roundTrip)
}

func TestLockEndsPromptlyBesideManyExpiredSessions(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for range 300 {
			c.lockNewFile(c.openSession())
		}
		c.requireLockEndsPromptly()
	})
}

func TestLockEndsPromptlyBesideExpiredImporter(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		sessionID := c.openSession()
		var creations errgroup.Group
		for slot := range uint32(1000) {
			request := newCreation(newFileID(), c.newOperation(sessionID), 1)
			request.Operation.Slot = slot
			creations.Go(func() error {
				_, err := call(c, contentShard, wire.Commit, request)
				return err
			})
		}
		require.NoError(c, creations.Wait())
		c.requireLockEndsPromptly()
		c.waitForReferencedBlocks(0)
	})
}
