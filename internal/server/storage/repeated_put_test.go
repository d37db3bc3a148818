package storage

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// A standby puts a write ID again that it still stores as garbage. Only the operation keeps a replayed deletion from erasing it.
func TestRepeatedPutKeepsBytesAndPersistsOperation(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 2)
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		mustCall(c, format.ClusterGroup, wire.ChangeSite, &wire.SiteCommand{Session: c.session, Command: &wire.SiteCommand_Follow{Follow: &wire.SiteCommand_Peer{Id: 1}}})
		r, server, original := c.parseRange("s0", put.Range), c.servers["s0"], put.SealedBlocks
		require.NoError(c, server.storeCopy(c.newContext(), r, original))
		_, err := server.store.Apply([]fragment.Change{{Kind: fragment.Confirm, Key: r.Key(), Blocks: r.Blocks()}})
		require.NoError(c, err)
		require.NoError(c, server.store.Checkpoint(r.Group))
		put.SealedBlocks = bytes.Repeat([]byte{0xee}, len(original))
		c.putOn(put, "s0")
		response, err := wire.Get.Call(c.newContext(), c.pool, "s0:1", &wire.GetRequest{Ranges: []*wire.FragmentRange{put.Range}, IsMirror: true})
		require.NoError(c, err)
		require.True(c, bytes.Equal(original, response.SealedBlocks), "the put has replaced live blocks")

		c.startServer("s0", c.crashServer("s0"))
		infos, err := c.servers["s0"].store.ListUnconfirmed(nil, time.Now().Add(time.Hour), 10)
		require.NoError(c, err)
		require.Len(c, infos, 1)
		require.Equal(c, put.Operation.Sequence, infos[0].Operation.Sequence)
	})
}
