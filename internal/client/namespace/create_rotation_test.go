package namespace_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Each committed creation is charged to the quota until it is reclaimed.
func TestCreationAcrossKeyRotationStoresOneFileUnderNewKey(t *testing.T) {
	for _, isAfterCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("isAfterCommit=", isAfterCommit), func(t *testing.T) {
			var beforeLink atomic.Pointer[func()]
			var firstID atomic.Pointer[format.FileID]
			options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				if commit, isCommit := request.(*wire.CommitRequest); isCommit && commit.Create {
					firstID.CompareAndSwap(nil, new(format.FileID(commit.File)))
				}
			}}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, writer, admin := t.Context(), cluster.OpenVolume("writer"), cluster.Dial("admin", nil)
				rotateKey := func() { assert.NoError(t, admin.RotateKey(ctx, simcluster.VolumeName)) }
				tree := writer.Tree
				if isAfterCommit {
					tree = tree.ReplaceGuard(func(context.Context, uint64) error {
						if firstID.Load() != nil {
							if rotate := beforeLink.Swap(nil); rotate != nil {
								(*rotate)()
							}
						}
						return nil
					})
					beforeLink.Store(&rotateKey)
				} else {
					rotateKey()
				}
				data := clienttest.NewRandomBytes(1, 10*format.BlockSize)
				info, err := tree.Create(ctx, format.RootID, "file", namespace.NewInode{Data: data})
				require.NoError(t, err)
				require.Nil(t, beforeLink.Load())
				require.Equal(t, *firstID.Load(), info.ID)

				reader := cluster.OpenVolume("reader")
				require.Equal(t, data, clienttest.ReadFile(t, reader, info.ID))
				var retiredCount atomic.Int64
				require.NoError(t, reader.RekeyContent(ctx, info.ID, 2, false, &retiredCount))
				require.Zero(t, retiredCount.Load())
			})
		})
	}
}
