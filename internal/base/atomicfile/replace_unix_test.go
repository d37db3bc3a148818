//go:build unix

package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteByRootKeepsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	path := filepath.Join(t.TempDir(), "identity.txt")
	require.NoError(t, Write(path, []byte("old"), 0o600))
	require.NoError(t, os.Chown(path, 1234, 5678))
	require.NoError(t, Write(path, []byte("new"), 0o600))
	info, err := os.Stat(path)
	require.NoError(t, err)
	owner := info.Sys().(*syscall.Stat_t)
	require.Equal(t, []uint32{1234, 5678}, []uint32{owner.Uid, owner.Gid})
}
