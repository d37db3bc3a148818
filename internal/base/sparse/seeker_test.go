package sparse

import (
	"io"
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// lenientFile ignores a whence that io.Seeker does not define, as some in-memory file systems do.
type lenientFile struct{ fs.File }

func (f lenientFile) Seek(offset int64, whence int) (int64, error) {
	if whence > io.SeekEnd {
		offset, whence = 0, io.SeekCurrent
	}
	return f.File.(io.Seeker).Seek(offset, whence)
}

func TestOnlyOperatingSystemFilesHaveHoles(t *testing.T) {
	expected := strings.Repeat("evidence", 1000)
	file, err := fstest.MapFS{"file": {Data: []byte(expected)}}.Open("file")
	require.NoError(t, err)
	actual, _ := reassemble(t, lenientFile{file})
	require.True(t, expected == string(actual))
}
