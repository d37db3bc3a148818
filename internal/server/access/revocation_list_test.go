package access

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRevocationsDoNotRecreateRemovedDrive(t *testing.T) {
	fileSystem, gate := vfs.NewMem(), newTestGate(answerAsWriter)
	listDirectories := func() []string { return []string{"/removed", "/present"} }
	gate.LoadRevocations(fileSystem, listDirectories)
	gate.addRevocations([]string{"bob"})
	require.ErrorIs(t, gate.saveRevocations(t.Context()), fs.ErrNotExist, "no drive exists")

	require.NoError(t, fileSystem.MkdirAll("/present", 0o700))
	require.NoError(t, gate.saveRevocations(t.Context()))
	_, err := fileSystem.Stat("/removed")
	require.ErrorIs(t, err, fs.ErrNotExist)
	restarted := newTestGate(answerAsWriter)
	restarted.LoadRevocations(fileSystem, listDirectories)
	require.Equal(t, []string{"bob"}, restarted.ListRevokedAdministrators())
}
