package namespace_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestWriterFinishesBesideLongOverlappingConditionalChanges(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, changer := t.Context(), cluster.OpenVolume("writer"), cluster.OpenVolume("changer")
		file := clienttest.CreateInode(t, writer, format.RootID, "a", namespace.NewInode{Data: []byte("0")}).ID
		var isDone atomic.Bool
		var changers errgroup.Group
		for range 6 {
			changers.Go(func() (err error) {
				for err == nil && !isDone.Load() {
					err = runSlowConditionalChange(ctx, changer, []string{"a"}, 8*time.Second)
				}
				return err
			})
			time.Sleep(2 * time.Second)
		}
		err := writer.WriteAt(ctx, file, []byte("1"), 0)
		isDone.Store(true)
		require.NoError(t, changers.Wait())
		knownbug.ExpectFailure(t, "review1", func(t require.TestingT) { require.NoError(t, err) })
	})
}
