package vfs_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// renameDuringConditionalWrite delays the requests of a WriteFileIfUnchanged that isDelayed selects, and renames the file meanwhile.
func renameDuringConditionalWrite(t *testing.T, isDelayed func(rpc.Message) bool, check func(writeErr error, renamedContents string)) {
	var release atomic.Pointer[chan struct{}]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if released := release.Load(); released != nil && isDelayed(request) {
			<-*released
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, renamer := t.Context(), openSimulatedVolume(t, cluster, "writer"), openSimulatedVolume(t, cluster, "renamer")
		require.NoError(t, renamer.WriteFile(ctx, "/report", []byte("signed"), 0o644))
		time.Sleep(10 * time.Second) // The leaders settle.
		expected, released := requireStat(t, writer, "/report"), make(chan struct{})
		release.Store(&released)
		result := startCall(func() error {
			return writer.WriteFileIfUnchanged(ctx, "/report", []byte(generateData(1<<20)), expected)
		})
		time.Sleep(100 * time.Millisecond)
		renameErr := renamer.Rename(ctx, "/report", "/archive")
		close(released)
		require.NoError(t, renameErr)
		writeErr := <-result
		renamed, err := renamer.ReadFile(ctx, "/archive")
		require.NoError(t, err)
		check(writeErr, string(renamed[:6]))
	})
}

func TestConditionalWriteSparesFileRenamedDuringUpload(t *testing.T) {
	isPut := func(request rpc.Message) bool { _, ok := request.(*wire.PutRequest); return ok }
	renameDuringConditionalWrite(t, isPut, func(writeErr error, renamedContents string) {
		require.ErrorIs(t, writeErr, errcode.Conflict)
		require.Equal(t, "signed", renamedContents)
	})
}

func TestConditionalWriteSparesFileRenamedDuringCommit(t *testing.T) {
	isCommit := func(request rpc.Message) bool { _, ok := request.(*wire.CommitRequest); return ok }
	renameDuringConditionalWrite(t, isCommit, func(writeErr error, renamedContents string) {
		require.ErrorIs(t, writeErr, errcode.Conflict)
		require.Equal(t, "signed", renamedContents)
	})
}
