package session_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A change applies, its reply is lost, and the resend makes the client reload the keys, which fails.
func TestFailedKeyReloadDoesNotDenyAnAppliedChange(t *testing.T) {
	heads := filepath.Join(t.TempDir(), "heads")
	require.NoError(t, os.Mkdir(heads, 0o700))
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		writer, err := cluster.Dial("writer", func(config *client.Config) { config.Trust.HeadDirectory = heads }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		_, err = writer.Create(t.Context(), format.RootID, "file", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(heads))
		require.NoError(t, os.WriteFile(heads, nil, 0o600))

		cluster.Net.PartitionOneWay([]string{"meta1", "meta2", "meta3"}, []string{"writer"})
		unlinked := make(chan error)
		go func() { unlinked <- writer.Unlink(t.Context(), format.RootID, "file") }()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, cluster.Dial("owner", nil).RotateKey(t.Context(), simcluster.VolumeName))
		cluster.Net.ResetConnections("writer")
		cluster.Net.Heal()
		if err := <-unlinked; err != nil {
			require.ErrorIs(t, err, errcode.OutcomeUnknown)
		}
		_, err = cluster.OpenVolume("reader").Lookup(t.Context(), format.RootID, "file")
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

// A pin that nobody releases would keep truncated data on the disks for as long as its session lasts.
func TestDelayedRequestOfACanceledPinIsRefused(t *testing.T) {
	var delayed atomic.Pointer[wire.PinRequest]
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if unpin, ok := request.(*wire.UnpinRequest); ok {
			// The nonce is unknown, and a wrong one is refused as a clone exactly if the slot has an outcome.
			delayed.Store(&wire.PinRequest{Volume: unpin.Volume, Operation: &wire.OperationID{Session: unpin.Pin.Session, Sequence: unpin.Pin.Sequence}})
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		connection := cluster.Dial("reader", nil)
		volume, err := connection.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		file := clienttest.CreateFile(t, volume, []byte("data"))

		cluster.Net.PartitionOneWay([]string{"reader"}, []string{"meta1", "meta2", "meta3"})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = volume.Pin(ctx, file)
		require.ErrorIs(t, err, errcode.Unavailable)
		cluster.Net.ResetConnections("reader")
		cluster.Net.Heal()
		time.Sleep(time.Second)

		request := delayed.Load()
		require.NotNil(t, request, "the pin was not released")
		request.File = file[:]
		_, err = metaclient.Call(t.Context(), connection.Meta(), format.GetFileShard(file, connection.ShardCount()), wire.Pin, request)
		require.ErrorIs(t, err, errcode.SessionExpired)
	})
}
