package rpc_test

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func encodeField(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// newRawRequest returns a request whose encoding is encoded: wire.Empty keeps it as unknown fields.
func newRawRequest(encoded []byte) *wire.Empty {
	request := new(wire.Empty)
	request.ProtoReflect().SetUnknown(encoded)
	return request
}

func TestRequestWithTooManyElementsIsRefusedBeforeDecoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, server := simnet.New(1), rpc.NewServer(nil)
		defer server.Close()
		rpc.NewMethod[wire.BackupRecord, wire.Empty](1, "Nested", rpc.RoleMeta, rpc.RoleClient).Handle(server,
			func(context.Context, rpc.Peer, *wire.BackupRecord) (*wire.Empty, error) { return &wire.Empty{}, nil })
		listener, err := network.NewHost("server", serverPeer).Listen("server:1")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		pool := rpc.NewPool(network.NewHost("client", clientPeer))
		defer pool.Close()

		windowField := new(wire.BackupRecord).ProtoReflect().Descriptor().Fields().ByName("window")
		extentsField := windowField.Message().Fields().ByName("extents")
		sendExtents := func(count int) (allocatedBytes uint64, err error) {
			request := newRawRequest(encodeField(windowField.Number(), bytes.Repeat(encodeField(extentsField.Number(), nil), count)))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err = rpc.NewMethod[wire.Empty, wire.Empty](1, "Nested", rpc.RoleMeta).Call(t.Context(), pool, "server:1", request)
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc, err
		}
		allocatedBytes, err := sendExtents(rpc.MaxMessageSize/2 - 8)
		t.Logf("allocated %d bytes", allocatedBytes)
		require.ErrorIs(t, err, errcode.TooLarge)
		require.Less(t, allocatedBytes, uint64(16*rpc.MaxMessageSize), "this includes the copies of the client and the network")
		_, err = sendExtents(rpc.MaxRequestElements)
		require.ErrorIs(t, err, errcode.TooLarge)
		_, err = sendExtents(rpc.MaxRequestElements - 1)
		require.NoError(t, err)
	})
}
