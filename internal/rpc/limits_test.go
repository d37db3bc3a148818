package rpc

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	for descriptorLimit, expected := range map[uint64]int64{256: 128, 20_000: 17_952, math.MaxUint64: maxServerConns} {
		require.Equal(t, expected, getMaxConnCount(descriptorLimit))
	}
	server := NewServer(nil)
	defer server.Close()
	require.Less(t, uint64(server.maxConnCount), getDescriptorLimit())
}

func TestOneIdentityCannotTakeEveryConnection(t *testing.T) {
	table := newAccountTable()
	for index := range 76 {
		_, ok := table.addConn(Peer{Role: RoleClient, Name: "first"}, 100)
		require.Equal(t, index < 75, ok, "connection %d", index)
	}
	for index := range 1000 {
		other, ok := table.addConn(Peer{Role: RoleClient, Name: strconv.Itoa(index)}, 100)
		require.True(t, ok)
		other.conns.Add(-1)
	}
	require.Less(t, len(table.accounts), 4, "idle accounts are removed")
}
