package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// The thread ID 0 is not visible, so the source of each read is unknown.
func TestSuspectOffsetsRefuseUntracedRequests(t *testing.T) {
	for _, isAdvanced := range []bool{false, true} {
		var offsets ringOffsets
		offsets.isAdvanced.Store(&map[uint32]bool{0: isAdvanced, unix.O_DIRECT: false})
		opened := new(openHandle)
		isServed := func(openFlags uint32, offset uint64) bool {
			return opened.checkRead(t.Context(), caller.DataRequest{OpenFlags: openFlags, Offset: offset}, &offsets, false) == nil
		}
		opened.offsets.recordShortCall(t.Context(), &offsets, caller.DataRequest{})
		require.True(t, isServed(0, 0))
		require.Equal(t, isAdvanced, isServed(0, 0))
		require.True(t, isServed(0, 10))
		require.Equal(t, isAdvanced, isServed(0, 5))

		require.True(t, isServed(unix.O_DIRECT, 0))
		require.True(t, isServed(unix.O_DIRECT, 0))
		opened.offsets.recordShortCall(t.Context(), &offsets, caller.DataRequest{OpenFlags: unix.O_DIRECT})
		require.False(t, isServed(unix.O_DIRECT, 20))
		require.False(t, isServed(0, 20))
	}
}

func TestOnlyRequestsOfRingHaveSuspectOffsets(t *testing.T) {
	var history offsetHistory
	write := caller.DataRequest{IsWrite: true}
	require.True(t, history.admitRequest(write, getRequestSource(write, caller.DataCall{})))
	ringCall := caller.DataCall{SystemCall: caller.SystemCall{Number: unix.SYS_IO_URING_ENTER}}
	require.False(t, history.admitRequest(write, getRequestSource(write, ringCall)))
}
