package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

func TestSuspectOffsetsRefuseUntracedRequests(t *testing.T) {
	f := fileSystem{connection: new(connection)}
	var opened openHandle
	checkRead := func() error { return opened.checkRead(t.Context(), caller.DataRequest{}, &f.ringOffsets, false) }

	f.ringOffsets.isAdvanced.Store(&map[uint32]bool{0: false, unix.O_DIRECT: false})
	require.ErrorIs(t, checkRead(), errUntraced)
	require.ErrorIs(t, f.applyUntracedWrite(t.Context(), nil, &opened, &fuse.WriteIn{}, []byte("x"), false), errUntraced)

	f.ringOffsets.isAdvanced.Store(&map[uint32]bool{0: true, unix.O_DIRECT: false})
	opened.recordShortCall(t.Context(), caller.DataRequest{}, &f.ringOffsets)
	require.NoError(t, checkRead())
	opened.recordShortCall(t.Context(), caller.DataRequest{OpenFlags: unix.O_DIRECT}, &f.ringOffsets)
	require.ErrorIs(t, checkRead(), errUntraced)
}
