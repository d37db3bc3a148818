package vfs_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

func TestMutationsClearSetID(t *testing.T) {
	ctx, volume := createVolume(t)
	const path = "/program"
	getInfo := func() fs.FileInfo {
		info, err := volume.Stat(ctx, path)
		require.NoError(t, err)
		return info
	}
	callOpenFile := func(flag int, call func(*vfs.File) error) func() error {
		return func() error {
			file, err := volume.OpenFile(ctx, path, os.O_WRONLY|flag, 0)
			require.NoError(t, err)
			return errors.Join(call(file), file.Close())
		}
	}
	data := []byte("new")
	for name, mutate := range map[string]func() error{
		"WriteFile":            func() error { return volume.WriteFile(ctx, path, data, 0o755) },
		"WriteFileIfUnchanged": func() error { return volume.WriteFileIfUnchanged(ctx, path, data, getInfo()) },
		"Truncate":             func() error { return volume.Truncate(ctx, path, 1) },
		"O_TRUNC":              callOpenFile(os.O_TRUNC, (*vfs.File).Sync),
		"File.Write":           callOpenFile(0, func(file *vfs.File) error { _, err := file.Write(data); return err }),
		"File.WriteAt":         callOpenFile(0, func(file *vfs.File) error { _, err := file.WriteAt(data, 1); return err }),
		"File.Append":          callOpenFile(0, func(file *vfs.File) error { _, err := file.Append(data); return err }),
		"File.Truncate":        callOpenFile(0, func(file *vfs.File) error { return file.Truncate(1) }),
		"File.PunchHole":       callOpenFile(0, func(file *vfs.File) error { return file.PunchHole(0, 1) }),
	} {
		require.NoError(t, volume.WriteFile(ctx, path, []byte("old"), 0o755))
		require.NoError(t, volume.Chmod(ctx, path, fs.ModeSetuid|fs.ModeSetgid|0o755))
		require.NoError(t, mutate(), name)
		assert.Equal(t, fs.FileMode(0o755), getInfo().Mode(), name)
	}
}

func TestWriteClearsSetIDThatWasSetAfterOpen(t *testing.T) {
	ctx, volume := createVolume(t)
	file, err := volume.Create(ctx, "/program")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, volume.Chmod(ctx, "/program", fs.ModeSetuid|0o755))
	_, err = file.Write([]byte("new"))
	require.NoError(t, err)
	info, err := volume.Stat(ctx, "/program")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o755), info.Mode())
}
