package meta

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestLockUpdatesAreOrdered(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		file, first, second := newFileID(), c.openSession(), c.openSession()
		newUpdate := func(session uint64, sealed string, observedVersion uint64) *wire.UpdateLocksRequest {
			return &wire.UpdateLocksRequest{Volume: testVolume, File: file[:], Operation: c.newOperation(session), SealedLocks: []byte(sealed), ObservedVersion: observedVersion}
		}
		send := func(request *wire.UpdateLocksRequest) *wire.UpdateLocksResponse {
			return mustCall(c, contentShard, wire.UpdateLocks, request)
		}
		require.True(c, send(newUpdate(first, "two locks", 0)).Stored)
		refused := newUpdate(second, "lock", 0)
		reply := send(refused)
		require.False(c, reply.Stored)

		// A release does not outdate the copy in reply, and a late duplicate of a refusal stays refused.
		release := newUpdate(first, "one lock", 0)
		release.Release = true
		require.True(c, send(release).Stored)
		refused.ObservedVersion = reply.Table.Records[0].Version
		require.False(c, send(refused).Stored)
		require.True(c, send(newUpdate(second, "lock", refused.ObservedVersion)).Stored)

		_, err := call(c, contentShard, wire.UpdateLocks, newUpdate(first, string(make([]byte, wire.MaxLockRecordBytes+1)), 0))
		require.ErrorIs(c, err, errcode.TooLarge)
	})
}

func TestLocksOutlastSessionInEveryShard(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		file, id := newFileID(), c.openSession()
		mustCall(c, contentShard, wire.UpdateLocks, &wire.UpdateLocksRequest{Volume: testVolume, File: file[:], Operation: c.newOperation(id), SealedLocks: []byte("lock")})
		isLocked := func() bool {
			return len(mustCall(c, contentShard, wire.ReadLocks, &wire.ReadLocksRequest{Volume: testVolume, File: file[:]}).Records) > 0
		}
		expireIn := func(shard uint32) {
			c.waitUntil("the shard has ended the session", func() bool {
				return slices.ContainsFunc(c.servers, func(server *Server) bool {
					_, err := proposeCommand[wire.Empty](c.Context(), server.getShard(shard), kindSetLiveSessions, &wire.LiveSessions{Version: 1000, HighestId: id})
					return err == nil
				})
			})
		}
		expireIn(contentShard)
		time.Sleep(10 * time.Second)
		require.True(c, isLocked(), "the lock ended while a shard still accepted its holder's writes")
		expireIn(testShardCount + 1 - contentShard)
		c.waitUntil("the lock is dropped", func() bool { return !isLocked() })
	})
}
