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
	require.Less(t, uint64(server.maxConnCount), GetDescriptorLimit())
}

func TestOneIdentityCannotTakeEveryConnection(t *testing.T) {
	table := newAccountTable()
	for index := range 76 {
		_, err := table.addConn(Peer{Role: RoleClient, Name: "first"}, 100)
		require.Equal(t, index < 75, err == nil, "connection %d", index)
	}
	for index := range 1000 {
		other, err := table.addConn(Peer{Role: RoleClient, Name: strconv.Itoa(index)}, 100)
		require.NoError(t, err)
		other.conns.Add(-1)
	}
	require.Less(t, len(table.accounts), 4, "idle accounts are removed")
}

func TestUnreadResponsesCountAgainstOneSharePerIdentity(t *testing.T) {
	table := newAccountTable()
	// fillConn opens a connection, and queues responses of 1 MiB until one is refused.
	fillConn := func(name string) (responseCount int) {
		c := &serverConn{peer: Peer{Role: RoleClient, Name: name}}
		c.account, _ = table.addConn(c.peer, maxServerConns)
		c.sender.initialize(&c.account.queuedBytes)
		for ; c.checkSendQueue() == nil; responseCount++ {
			c.sender.addQueuedBytes(1 << 20)
		}
		return responseCount
	}
	var counts []int
	for count := fillConn("first"); count > 0; count = fillConn("first") {
		counts = append(counts, count)
	}
	require.Equal(t, []int{128, 128, 128, 128, 65, 1, 1}, counts[:7], "past the backlog, each connection gets one response")
	require.EqualValues(t, 769<<20, table.totalsByRole[RoleClient].queuedBytes.Load())
	require.Equal(t, 1, fillConn("second"))
}
