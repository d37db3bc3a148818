package transfer

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceFileFailsAfterAChange(t *testing.T) {
	for _, offset := range []int64{0, 3} {
		file, err := os.Create(filepath.Join(t.TempDir(), "file"))
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, file.Truncate(3))
		require.NoError(t, os.Chtimes(file.Name(), time.Time{}, time.Unix(1e9, 0)))
		info, err := file.Stat()
		require.NoError(t, err)
		source, err := newSourceFile(t.Context(), file, item{source: file.Name(), info: info}, &Progress{})
		require.NoError(t, err)
		_, err = io.ReadAll(source)
		require.NoError(t, err)

		_, err = file.WriteAt([]byte{1}, offset)
		require.NoError(t, err)
		_, err = io.ReadAll(source)
		require.ErrorIs(t, err, errSourceChanged)
	}
}
