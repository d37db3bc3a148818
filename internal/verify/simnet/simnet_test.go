package simnet_test

import (
	"encoding/binary"
	"io"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	// frameSize is that of an rpc frame without payload. Its last 4 bytes hold the test's sequence number.
	frameSize  = 19
	frameCount = 1000
)

// connect returns both ends of a connection from host a to host b, after the preamble.
func connect(t *testing.T, n *simnet.Net) (a, b rpc.Conn) {
	listener, err := n.NewHost("b", rpc.Peer{Role: rpc.RoleMeta, Name: "b"}).Listen("b:1")
	require.NoError(t, err)
	a, err = n.NewHost("a", rpc.Peer{Role: rpc.RoleClient, Name: "a"}).Dial(t.Context(), "b:1")
	require.NoError(t, err)
	b, err = listener.Accept()
	require.NoError(t, err)
	for _, ends := range [][2]rpc.Conn{{a, b}, {b, a}} {
		preamble := make([]byte, rpc.PreambleSize)
		_, err = ends[0].Write(preamble)
		require.NoError(t, err)
		_, err = io.ReadFull(ends[1], preamble)
		require.NoError(t, err)
	}
	return a, b
}

// transferFrames writes frames in pieces that ignore their boundaries, and returns the numbers received.
func transferFrames(t *testing.T, seed int, faults simnet.Faults) (numbers []uint32, elapsed time.Duration, readErr error) {
	synctest.Test(t, func(t *testing.T) {
		n := simnet.New(seed)
		a, b := connect(t, n)
		n.SetFaults(faults)
		var stream []byte
		for number := range uint32(frameCount) {
			stream = binary.BigEndian.AppendUint32(append(stream, make([]byte, frameSize-4)...), number)
		}
		start := time.Now()
		for piece := range slices.Chunk(stream, 50) {
			if _, err := a.Write(piece); err != nil {
				break
			}
		}
		a.Close()
		stream, readErr = io.ReadAll(b)
		elapsed = time.Since(start)
		for frame := range slices.Chunk(stream, frameSize) {
			numbers = append(numbers, binary.BigEndian.Uint32(frame[frameSize-4:]))
		}
	})
	return numbers, elapsed, readErr
}

func TestEachFault(t *testing.T) {
	for name, c := range map[string]struct {
		faults            simnet.Faults
		count, countDelta float64
		isSorted          bool
		milliseconds      float64
		err               error
	}{
		"none":        {count: frameCount, isSorted: true},
		"delay":       {faults: simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 9 * time.Millisecond}, count: frameCount, isSorted: true, milliseconds: 9},
		"bandwidth":   {faults: simnet.Faults{BytesPerSecond: frameSize * 1000}, count: frameCount, isSorted: true, milliseconds: 999},
		"loss":        {faults: simnet.Faults{LossRate: 0.2}, countDelta: 50, isSorted: true, err: syscall.ECONNRESET},
		"duplication": {faults: simnet.Faults{DuplicationRate: 0.2}, count: 1200, countDelta: 50, milliseconds: 10},
		"reordering":  {faults: simnet.Faults{ReorderRate: 0.2}, count: frameCount, milliseconds: 10},
		"reset":       {faults: simnet.Faults{ResetRate: 0.05}, countDelta: 200, isSorted: true, err: syscall.ECONNRESET},
	} {
		t.Run(name, func(t *testing.T) {
			numbers, elapsed, err := transferFrames(t, 1, c.faults)
			require.Equal(t, c.err, err)
			require.InDelta(t, c.count, len(numbers), c.countDelta)
			require.Equal(t, c.isSorted, slices.IsSorted(numbers))
			require.InDelta(t, c.milliseconds, elapsed.Seconds()*1000, 0.5)
		})
	}
}

func TestSeedDeterminesFaults(t *testing.T) {
	faults := simnet.Faults{MaxDelay: time.Millisecond, LossRate: 0.1, DuplicationRate: 0.1, ReorderRate: 0.1}
	first, _, _ := transferFrames(t, 1, faults)
	repeated, _, _ := transferFrames(t, 1, faults)
	other, _, _ := transferFrames(t, 2, faults)
	require.Equal(t, first, repeated)
	require.NotEqual(t, first, other)
}

func startRead(conn rpc.Conn) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := io.ReadFull(conn, make([]byte, frameSize))
		done <- err
	}()
	return done
}

func TestOneWayPartitionHoldsFramesUntilHeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := simnet.New(1)
		a, b := connect(t, n)
		n.PartitionOneWay([]string{"a"}, []string{"b"})
		for _, conn := range []rpc.Conn{a, b} {
			_, err := conn.Write(make([]byte, frameSize))
			require.NoError(t, err)
		}
		require.NoError(t, <-startRead(a))
		held := startRead(b)
		time.Sleep(time.Hour)
		require.Empty(t, held)
		n.Heal()
		require.NoError(t, <-held)
	})
}

func TestCrashOfIsolatedHostIsSilentAndFreesItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := simnet.New(1)
		a, _ := connect(t, n)
		crashed := n.NewHost("b", rpc.Peer{})
		_, err := crashed.Listen("b:1")
		require.ErrorIs(t, err, syscall.EADDRINUSE)

		n.Isolate("b")
		n.Crash("b")
		read := startRead(a)
		time.Sleep(time.Hour)
		require.Empty(t, read)
		n.Heal()
		require.ErrorIs(t, <-read, syscall.ECONNRESET)

		_, err = crashed.Listen("b:1")
		require.ErrorIs(t, err, syscall.ENETDOWN)
		connect(t, n)
	})
}
