package atomicfile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorPathIsNotReplaced(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	t.Chdir(t.TempDir())
	require.NoError(t, os.Symlink("/proc/self/fd", "descriptors"))
	require.NoError(t, os.Symlink(fmt.Sprint("descriptors/", log.Fd()), "link"))

	for _, path := range []string{"link", fmt.Sprint("descriptors/../fd/", log.Fd()), fmt.Sprint("/proc/thread-self/fd/", log.Fd())} {
		require.ErrorContains(t, Write(path, []byte("key"), 0o600), "descriptor")
		_, err := OpenInheritedDescriptor(path)
		require.ErrorContains(t, err, "did not inherit")
	}
	contents, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.Empty(t, contents)
}
