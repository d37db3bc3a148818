package buffered_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// requireNeverQueued runs commit. With IsQueued, a mount would release pin before it has committed its stores.
func requireNeverQueued(t *testing.T, pin *readlease.Pin, commit func() error) {
	result := make(chan error, 1)
	go func() { result <- commit() }()
	for {
		status := pin.GetStatus()
		require.False(t, status.IsQueued)
		select {
		case <-status.Changed:
		case err := <-result:
			require.NoError(t, err)
			return
		}
	}
}

func TestPinnedFileAvoidsQueue(t *testing.T) {
	for name, isRecalled := range map[string]bool{"BufferedAppendAfterRecall": true, "AppendBeforeRecall": false} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				holder, writer, ctx := cluster.OpenVolume("holder"), cluster.OpenVolume("writer"), t.Context()
				id, change := clienttest.CreateFile(t, writer, nil), content.NewAppend([]byte("old record"))
				clienttest.EnableReadLeases(holder)
				pin, err := holder.PinLease(ctx, id)
				require.NoError(t, err)
				time.Sleep(time.Second)
				volume := buffered.New(vfs.NewInodes(holder), true)
				defer volume.Close(ctx)
				file := volume.OpenFile(id, true)
				if isRecalled {
					require.NoError(t, file.Buffer(ctx, buffered.Origin{}, change))
				} else {
					requireNeverQueued(t, pin, func() error { return holder.Commit(ctx, id, content.Batch{change}) })
				}
				writeResult := make(chan error, 1)
				go func() { writeResult <- writer.WriteAt(ctx, id, []byte("new"), 0) }()
				time.Sleep(time.Second)
				require.True(t, pin.GetStatus().IsEnding)
				requireNeverQueued(t, pin, file.Close)
				pin.Release()
				require.NoError(t, <-writeResult)
				require.Equal(t, "new record", string(clienttest.ReadFile(t, writer, id)))
			})
		})
	}
}
