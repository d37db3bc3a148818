package meta_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRetryingWritersResumeAfterDeletion(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	require.NoError(t, retryAppendsInFullCluster(t, 4, 3_000_000, 2*time.Minute))
}

func TestManyRetryingWritersResumeAfterDeletion(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	err := retryAppendsInFullCluster(t, 8, 4_500_000, 30*time.Second)
	knownbug.ExpectIntermittentFailure(t, "known37", func(t require.TestingT) { require.NoError(t, err) })
}

// retryAppendsInFullCluster frees the space for one append, at a different time on each server, while writerCount
// writers retry theirs. It fails unless one succeeds within timeout after that.
func retryAppendsInFullCluster(t *testing.T, writerCount, appendSize int, timeout time.Duration) (result error) {
	options := simcluster.Options{MetaCount: 1, StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 16 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, data := cluster.OpenVolume("client"), make([]byte, 5<<20)
		createFile := func(name string, contents []byte) format.FileID {
			info, err := volume.Create(t.Context(), format.RootID, name, namespace.NewInode{Data: contents})
			require.NoError(t, err)
			return info.ID
		}
		var files []format.FileID
		for index := range writerCount {
			files = append(files, createFile(fmt.Sprint(index), nil))
		}
		createFile("deleted", data)
		var err error
		for filler := createFile("filler", nil); err == nil; time.Sleep(time.Second) {
			_, err = volume.Append(t.Context(), filler, data[:200_000])
		}
		require.ErrorIs(t, err, errcode.NoSpace)

		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for _, file := range files {
			time.Sleep(time.Second / time.Duration(writerCount))
			writers.Go(func() {
				for ctx.Err() == nil {
					if _, err := volume.Append(ctx, file, data[:appendSize]); err == nil {
						cancel()
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, ctx.Err(), "an append succeeded before the deletion")
		require.NoError(t, volume.Unlink(t.Context(), format.RootID, "deleted"))
		time.Sleep(14 * time.Second) // The servers have queued the deletion.
		cluster.Storage[1].Stop()
		cluster.Storage[1].Start()
		cluster.Storage[2].Stop()
		time.Sleep(4 * time.Second)
		cluster.Storage[2].Start()
		start := time.Now()
		select {
		case <-ctx.Done():
			t.Log("an append succeeded after", time.Since(start))
		case <-time.After(timeout):
			result = fmt.Errorf("no append succeeded within %v", timeout)
		}
	})
	return result
}
