package rpc_test

import (
	"io"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// rawPreamble and the frames of encodeEchoHeader stand in for a Pool.
const rawPreamble = "blindfs\x01"

func encodeEchoHeader(payloadSize int) string {
	size := string([]byte{0, byte(payloadSize >> 16), byte(payloadSize >> 8), byte(payloadSize)})
	return size + "\x01\x00\x02" + strings.Repeat("\x00", 7) + "\x01" + strings.Repeat("\x00", 4)
}

// startRawFixture returns a function that opens a connection and sends stream on it.
func startRawFixture(t *testing.T) (*fixture, func(stream string) rpc.Conn) {
	authority := newAuthority(t)
	clientConfig := issueConfig(t, authority, clientPeer)
	f := newTLSFixture(t, issueConfig(t, authority, serverPeer), clientConfig)
	require.NoError(t, f.call(t.Context(), echoMethod, 1))
	return f, func(stream string) rpc.Conn {
		conn, err := rpc.NewTLSNetwork(clientConfig).Dial(t.Context(), f.address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Handshake(t.Context())
		require.NoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, rpc.PreambleSize))
		require.NoError(t, err)
		_, err = io.WriteString(conn, stream)
		require.NoError(t, err)
		return conn
	}
}

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(entries)
}

func TestIdleConnectionsHaveOneDescriptorAndNoGoroutine(t *testing.T) {
	const connCount = 100
	_, dial := startRawFixture(t)
	goroutineCount, descriptorCount := runtime.NumGoroutine(), countDescriptors(t)
	for range connCount {
		dial(rawPreamble)
	}
	require.Less(t, runtime.NumGoroutine(), goroutineCount+connCount/4)
	require.Less(t, countDescriptors(t), descriptorCount+2*connCount+connCount/2, "one on each side, and the executors' own")
}

func TestIncompleteFramesDelayNobodyAndEndWithTheirConnections(t *testing.T) {
	f, dial := startRawFixture(t)
	var conns []rpc.Conn
	for range runtime.GOMAXPROCS(0) { // Each executor gets some.
		for _, stream := range []string{encodeEchoHeader(100)[:10], encodeEchoHeader(100) + "x", encodeEchoHeader(1<<20) + "x"} {
			conns = append(conns, dial(rawPreamble+stream))
		}
	}
	checkConcurrentEchoes(t, f)
	for _, conn := range conns {
		_, err := io.WriteString(conn, "x") // The end of the stream can then share its event with data.
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	require.Eventually(t, func() bool { return f.server.GetConnectionCount() == 1 }, time.Minute, time.Millisecond)
}

func TestCloseEndsConnectionsThatWaitToReadOrWrite(t *testing.T) {
	f, dial := startRawFixture(t)
	const responseCount = 16
	replied := make(chan struct{}, responseCount)
	testMethod.HandleCall(f.server, func(call rpc.Call[message], _ *message) {
		call.Reply(newMessage(4<<20), nil)
		replied <- struct{}{}
	})
	dial(rawPreamble + encodeEchoHeader(1<<20) + "x")
	unread := dial(rawPreamble + strings.Repeat(strings.Replace(encodeEchoHeader(0), "\x02", "\x03", 1), responseCount))
	for range responseCount {
		<-replied
	}
	f.server.Close()
	require.Zero(t, f.server.GetConnectionCount())
	size, _ := io.Copy(io.Discard, unread)
	require.Less(t, size, int64(responseCount*4<<20))
}
