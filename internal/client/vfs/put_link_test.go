package vfs_test

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func putText(t *testing.T, volume *vfs.Volume, text string) error {
	return discardResult(volume.Put(t.Context(), "/brief", strings.NewReader(text), vfs.PutOptions{}))
}

// The server holds back each link of the Put until another client has changed the file.
func TestPutKeepsModeThatChangesAfterRepeatedConflicts(t *testing.T) {
	var isHoldingLinks atomic.Bool
	heldLinks := make(chan chan struct{})
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, ok := request.(*wire.ChangeNamespaceRequest); ok && change.GetLink() != nil && isHoldingLinks.Load() {
			resume := make(chan struct{})
			heldLinks <- resume
			<-resume
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, other := t.Context(), openSimulatedVolume(t, cluster, "writer"), openSimulatedVolume(t, cluster, "other")
		for conflictCount := range 6 {
			require.NoError(t, putText(t, writer, "old"))
			require.NoError(t, other.Chmod(ctx, "/brief", 0o644))
			isHoldingLinks.Store(true)
			result := startCall(func() error { return putText(t, writer, "new") })
			for linkCount, isFinished := 0, false; !isFinished; linkCount++ {
				select {
				case resume := <-heldLinks:
					if linkCount < conflictCount {
						require.NoError(t, other.Chtimes(ctx, "/brief", time.Now(), time.Time{}))
					} else if linkCount == conflictCount {
						require.NoError(t, other.Chmod(ctx, "/brief", 0o600))
					}
					close(resume)
				case err := <-result:
					require.NoError(t, err)
					isFinished = true
				}
			}
			isHoldingLinks.Store(false)
			requireContents(t, other, "/brief", "new")
			require.Equal(t, fs.FileMode(0o600), requireStat(t, other, "/brief").Mode(), "after %d conflicts", conflictCount)
		}
	})
}

func TestDistantPutSucceedsWhileNearClientKeepsChangingTheFile(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, cluster *simcluster.Cluster, near *vfs.Volume) {
		distant := openDistantVolume(t, cluster)
		require.NoError(t, putText(t, near, "near"))
		for name, change := range map[string]func() error{
			"Put":     func() error { return putText(t, near, "near") },
			"Chtimes": func() error { return near.Chtimes(t.Context(), "/brief", time.Now(), time.Time{}) },
		} {
			start, result := time.Now(), startCall(func() error { return putText(t, distant, "distant") })
			for len(result) == 0 {
				require.NoError(t, change())
				time.Sleep(5 * time.Millisecond)
			}
			require.NoError(t, <-result, name)
			require.Less(t, time.Since(start), 5*time.Second, name)
		}
	})
}
