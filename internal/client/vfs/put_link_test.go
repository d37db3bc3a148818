package vfs_test

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func putText(t *testing.T, volume *vfs.Volume, text string) error {
	return discardResult(volume.Put(t.Context(), "/brief", strings.NewReader(text), vfs.PutOptions{}))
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

func TestPutKeepsModeThatChangesAfterRepeatedConflicts(t *testing.T) {
	var beforeLink atomic.Pointer[func()]
	var lastSequence atomic.Uint64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		change, _ := request.(*wire.ChangeNamespaceRequest)
		if hook := beforeLink.Load(); hook != nil && change.GetLink() != nil && lastSequence.Swap(change.Operation.Sequence) != change.Operation.Sequence {
			(*hook)()
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, other := t.Context(), openSimulatedVolume(t, cluster, "writer"), openSimulatedVolume(t, cluster, "other")
		for conflictCount := range int32(4) {
			require.NoError(t, putText(t, writer, "old"))
			require.NoError(t, other.Chmod(ctx, "/brief", 0o644))
			var linkCount atomic.Int32
			beforeLink.Store(new(func() {
				if index := linkCount.Add(1) - 1; index < conflictCount {
					assert.NoError(t, other.Chtimes(ctx, "/brief", time.Now(), time.Time{}))
				} else if index == conflictCount {
					assert.NoError(t, other.Chmod(ctx, "/brief", 0o600))
				}
			}))
			require.NoError(t, putText(t, writer, "new"))
			beforeLink.Store(nil)
			requireContents(t, other, "/brief", "new")
			require.Equal(t, fs.FileMode(0o600), requireStat(t, other, "/brief").Mode(), "after %d conflicts", conflictCount)
		}
	})
}

func TestConcurrentPutsThatShareClientsTakeTurns(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, cluster *simcluster.Cluster, near *vfs.Volume) {
		const putCount = 120
		require.NoError(t, putText(t, near, "first"))
		volumes := make([]*vfs.Volume, 4)
		for index := range volumes {
			volumes[index] = openSimulatedVolume(t, cluster, fmt.Sprint("writer", index))
		}
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		var puts errgroup.Group
		start := time.Now()
		for index := range putCount {
			puts.Go(func() error { return putText(t, volumes[index%len(volumes)], "text") })
		}
		require.NoError(t, puts.Wait())
		require.Less(t, time.Since(start), putCount*50*time.Millisecond)
	})
}

func TestConcurrentPutsOfOnePathTakeTurns(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, cluster *simcluster.Cluster, near *vfs.Volume) {
		require.NoError(t, putText(t, near, "first"))
		volumes := make([]*vfs.Volume, 60)
		for index := range volumes {
			volumes[index] = openSimulatedVolume(t, cluster, fmt.Sprint("writer", index))
		}
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		var puts errgroup.Group
		start := time.Now()
		for _, volume := range volumes {
			puts.Go(func() error { return putText(t, volume, "text") })
		}
		require.NoError(t, puts.Wait())
		require.Less(t, time.Since(start), time.Duration(len(volumes))*50*time.Millisecond)
	})
}
