package buffered

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestCommitKeepsReportedTimes(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("record")))
		expected, err := f.volume.Stat(f.Context(), f.id)
		require.NoError(f, err)
		time.Sleep(time.Second)
		require.NoError(f, f.file.Sync(f.Context()))
		actual, err := f.volume.Stat(f.Context(), f.id)
		require.NoError(f, err)
		knownbug.ExpectFailure(f, "check1", func(t require.TestingT) {
			require.WithinDuration(t, expected.ModifyTime, actual.ModifyTime, 0)
			require.WithinDuration(t, expected.ChangeTime, actual.ChangeTime, 0)
		})
	})
}
