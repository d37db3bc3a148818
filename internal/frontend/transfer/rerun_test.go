package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestUnchangedTreeNeedsNoRequestPerFile(t *testing.T) {
	const directoryCount, filesPerDirectory = 3, 40
	const fileCount = directoryCount * filesPerDirectory
	var lookupCount, changeCount atomic.Int64
	countRequest := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		switch request.(type) {
		case *wire.ResolveNamesRequest:
			lookupCount.Add(1)
		case *wire.ChangeNamespaceRequest:
			changeCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: countRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volume, source, destination := t.Context(), openVolume(t, cluster, "client"), t.TempDir(), t.TempDir()
		for index := range fileCount {
			directory := filepath.Join(source, fmt.Sprint(index%directoryCount))
			require.NoError(t, os.MkdirAll(directory, 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), []byte("old"), 0o644))
		}
		putOptions, getOptions := Options{Recursive: true, Resume: true}, Options{Recursive: true, CheckpointDirectory: t.TempDir()}
		require.NoError(t, Put(ctx, volume, source, "/tree", putOptions))
		require.Less(t, changeCount.Load(), int64(2*fileCount), "a new small file takes one change")
		require.NoError(t, Get(ctx, volume, "/tree", destination, getOptions))

		lookupCount.Store(0)
		changeCount.Store(0)
		require.NoError(t, Put(ctx, volume, source, "/tree", putOptions))
		require.NoError(t, Get(ctx, volume, "/tree", destination, getOptions))
		require.Less(t, lookupCount.Load(), int64(filesPerDirectory))
		require.Zero(t, changeCount.Load())

		require.NoError(t, os.WriteFile(filepath.Join(source, "0", "0"), []byte("changed"), 0o644))
		require.NoError(t, Put(ctx, volume, source, "/tree", putOptions))
		require.NoError(t, Get(ctx, volume, "/tree", destination, getOptions))
		copied, err := os.ReadFile(filepath.Join(destination, "0", "0"))
		require.NoError(t, err)
		require.Equal(t, "changed", string(copied))
	})
}
