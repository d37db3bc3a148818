package backup

import (
	"crypto/rand"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestIndexFailsWhenItsDirectoryIsFull(t *testing.T) {
	directory := t.TempDir()
	if err := syscall.Mount("none", directory, "tmpfs", 0, "size=4m"); os.IsPermission(err) {
		t.Skip("mounting a tmpfs needs root")
	} else {
		require.NoError(t, err)
	}
	defer func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) }()
	t.Setenv("TMPDIR", directory)
	x, err := newIndex()
	require.NoError(t, err)
	defer x.Close()
	value := &wire.EntryValue{SealedName: make([]byte, 60_000)}
	for count := 0; count < 2000 && err == nil; count++ {
		rand.Read(value.SealedName)
		err = x.storeMessage([]byte(rand.Text()), value)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}
