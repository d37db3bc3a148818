package buffered

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestNoWriteIsBufferedAfterClose(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("buffered,")))
		require.NoError(f, f.volume.Close(f.Context()))
		expected := "buffered,"
		if f.file.Buffer(f.Context(), Origin{}, content.NewAppend([]byte("late"))) == nil {
			expected += "late"
		}
		f.requireCommitted([]byte(expected))
	})
}
