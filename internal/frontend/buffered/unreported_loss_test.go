package buffered

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The kernel releases a file that is registered with io_uring without a FLUSH.
func TestCloseWithoutFlushRecordsEarlierLoss(t *testing.T) {
	runWithKnownQuota(t, func(f *fixture) {
		file := f.file
		require.NoError(f, file.Apply(f.Context(), content.NewAppend(f.drawBytes(60*format.BlockSize))))
		f.setQuota(1)
		time.Sleep(2 * maxBatchAge)
		require.True(f, file.HasUnreportedLoss())
		f.file = f.volume.OpenFile(f.id, true)
		require.ErrorIs(f, file.Close(), errcode.NoSpace)
		loss := f.volume.unreportedLoss.Swap(nil)
		require.NotNil(f, loss)
		require.ErrorIs(f, *loss, errcode.NoSpace)
	})
}
