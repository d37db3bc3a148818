package blindfs_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs"
)

func requireContents(t *testing.T, volume *blindfs.Volume, path, expected string) {
	t.Helper()
	actual, err := volume.ReadFile(t.Context(), path)
	require.NoError(t, err)
	require.True(t, expected == string(actual), "%s has %d bytes %.40q, expected %d bytes %.40q", path, len(actual), actual, len(expected), expected)
}

func getError[T any](_ T, err error) error { return err }

func TestFS(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.MkdirAll(ctx, "a/b/empty", 0o755))
	require.NoError(t, volume.WriteFile(ctx, "a/b/file", []byte("contents"), 0o644))
	require.NoError(t, volume.WriteFile(ctx, "zero", nil, 0o600))
	require.NoError(t, volume.Symlink(ctx, "b/file", "a/link"))
	require.NoError(t, fstest.TestFS(volume.FS(ctx), "a/b/file", "a/b/empty", "a/link", "zero"))
}

func TestPathResolution(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.MkdirAll(ctx, "/a/b/c/", 0o755))
	require.NoError(t, volume.WriteFile(ctx, "/a/b/file", []byte("contents"), 0o644))
	for path, target := range map[string]string{
		"/deep": "a/b/c", "/a/absolute": "/a/b", "/a/b/c/up": "..", "/a/root": "/", "/chain": "a/absolute/file",
		"/loop": "loop", "/dangling": "a/new", "/slash": "a/b/file/",
	} {
		require.NoError(t, volume.Symlink(ctx, target, path))
	}
	for _, path := range []string{"a/b/file", "//a/./b//file", "/../a/b/c/../file", "/deep/../file", "/deep/up/file", "/a/root/chain", "/a/absolute/file"} {
		requireContents(t, volume, path, "contents")
	}
	for path, expected := range map[string]error{
		"":                       fs.ErrNotExist,
		"/missing/../a":          fs.ErrNotExist,
		"/dangling":              fs.ErrNotExist,
		"/a/b/file/":             blindfs.ErrNotDirectory,
		"/a/b/file/..":           blindfs.ErrNotDirectory,
		"/chain/child":           blindfs.ErrNotDirectory,
		"/slash":                 blindfs.ErrNotDirectory,
		"/loop":                  fs.ErrInvalid,
		"/a/\x00":                fs.ErrInvalid,
		strings.Repeat("n", 256): blindfs.ErrNameTooLong,
	} {
		_, err := volume.Stat(ctx, path)
		require.ErrorIs(t, err, expected, "%q", path)
		pathError, ok := errors.AsType[*fs.PathError](err)
		require.True(t, ok)
		require.Equal(t, path, pathError.Path)
	}

	require.ErrorIs(t, getError(volume.OpenFile(ctx, "/dangling", os.O_CREATE|os.O_EXCL, 0o644)), fs.ErrExist)
	require.NoError(t, volume.WriteFile(ctx, "/dangling", []byte("created"), 0o644))
	requireContents(t, volume, "/a/new", "created")
	require.NoError(t, volume.MkdirAll(ctx, "/deep/", 0o755))
	require.ErrorIs(t, volume.MkdirAll(ctx, "/chain", 0o755), blindfs.ErrNotDirectory)
}

func TestRemoveAndRename(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.MkdirAll(ctx, "/tree/a/b", 0o755))
	require.NoError(t, volume.Mkdir(ctx, "/kept", 0o755))
	require.NoError(t, volume.WriteFile(ctx, "/tree/a/file", []byte("linked"), 0o644))
	require.NoError(t, volume.Link(ctx, "/tree/a/file", "/kept/file"))
	require.NoError(t, volume.Symlink(ctx, "/kept", "/tree/link"))

	require.ErrorIs(t, volume.Remove(ctx, "/tree"), blindfs.ErrNotEmpty)
	require.ErrorIs(t, volume.Rename(ctx, "/tree", "/tree/a/b/tree"), fs.ErrInvalid)
	require.ErrorIs(t, volume.Rename(ctx, "/kept/file", "/tree"), blindfs.ErrIsDirectory)
	require.ErrorIs(t, volume.Rename(ctx, "/kept/file", "/new/"), blindfs.ErrNotDirectory)
	for _, path := range []string{"/", "/kept/.", "/tree/a/..", "/tree/link/"} {
		require.Error(t, volume.RemoveAll(ctx, path), path)
	}
	require.NoError(t, volume.Rename(ctx, "/tree", "/moved"))
	require.NoError(t, volume.RemoveAll(ctx, "/moved"))
	require.NoError(t, volume.RemoveAll(ctx, "/moved/missing"))

	entries, err := volume.ReadDir(ctx, "/")
	require.NoError(t, err)
	require.Equal(t, "[d kept/]", fmt.Sprint(entries))
	requireContents(t, volume, "/kept/file", "linked")
}

func TestAttributes(t *testing.T) {
	ctx, volume := createVolume(t)
	accessTime, modifyTime := time.Unix(1000, 1), time.Unix(2000, 2)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("12345"), 0o644))
	require.NoError(t, volume.Chmod(ctx, "/file", 0o400|fs.ModeSticky))
	require.NoError(t, volume.Chown(ctx, "/file", 7, 8))
	require.NoError(t, volume.Chown(ctx, "/file", -1, 9))
	require.NoError(t, volume.Chtimes(ctx, "/file", accessTime, modifyTime))
	require.NoError(t, volume.Chtimes(ctx, "/file", time.Time{}, time.Time{}))

	info, err := volume.Stat(ctx, "/file")
	require.NoError(t, err)
	attributes := info.Sys().(*blindfs.Attributes)
	require.Equal(t, 0o400|fs.ModeSticky, info.Mode())
	require.Equal(t, []uint32{7, 9, 1}, []uint32{attributes.UID, attributes.GID, attributes.LinkCount})
	require.True(t, accessTime.Equal(attributes.AccessTime) && modifyTime.Equal(info.ModTime()))
}

func TestFileImplementsIO(t *testing.T) {
	ctx, volume := createVolume(t)
	file, err := volume.Create(ctx, "/file")
	require.NoError(t, err)
	require.NoError(t, getError(io.WriteString(file, "abcdef")))
	require.NoError(t, file.Truncate(2))
	require.NoError(t, getError(io.WriteString(file, "g")))
	require.NoError(t, getError(file.Seek(0, io.SeekStart)))
	require.NoError(t, iotest.TestReader(file, []byte("ab\x00\x00\x00\x00g")))

	require.NoError(t, getError(file.Seek(-1, io.SeekEnd)))
	require.NoError(t, getError(file.Append([]byte("h"))))
	var rest strings.Builder
	require.NoError(t, getError(io.Copy(&rest, file)))
	require.NoError(t, getError(io.Copy(&rest, file)))
	require.Equal(t, "gh", rest.String())

	require.NoError(t, volume.Remove(ctx, "/file"))
	require.NoError(t, getError(file.WriteAt([]byte("still open"), 0)))
	require.NoError(t, file.Close())
	require.ErrorIs(t, file.Close(), fs.ErrClosed)
	require.ErrorIs(t, getError(file.Read(make([]byte, 1))), fs.ErrClosed)
}

func TestFileRejectsMisuse(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("contents"), 0o644))
	open := func(path string, flag int) *blindfs.File {
		file, err := volume.OpenFile(ctx, path, flag, 0)
		require.NoError(t, err)
		return file
	}
	reader, writer, appender := open("/file", os.O_RDONLY), open("/file", os.O_WRONLY), open("/file", os.O_WRONLY|os.O_APPEND)
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	data := []byte("x")
	for index, test := range []struct{ actual, expected error }{
		{getError(reader.Write(data)), fs.ErrPermission},
		{getError(reader.Append(data)), fs.ErrPermission},
		{reader.Truncate(0), fs.ErrPermission},
		{getError(reader.ReadAt(data, -1)), fs.ErrInvalid},
		{getError(reader.ReadDir(1)), blindfs.ErrNotDirectory},
		{getError(reader.Seek(-1, io.SeekStart)), fs.ErrInvalid},
		{getError(reader.Seek(math.MaxInt64, io.SeekEnd)), fs.ErrInvalid},
		{getError(writer.Read(data)), fs.ErrPermission},
		{getError(writer.WriteAt(data, -1)), fs.ErrInvalid},
		{getError(writer.WriteAt(data, math.MaxInt64)), blindfs.ErrTooLarge},
		{writer.Truncate(-1), fs.ErrInvalid},
		{getError(writer.WithContext(canceled).Write(data)), context.Canceled},
		{getError(appender.WriteAt(data, 0)), fs.ErrInvalid},
		{getError(open("/", os.O_RDONLY).Read(data)), blindfs.ErrIsDirectory},
		{getError(volume.Create(ctx, "/")), blindfs.ErrIsDirectory},
		{getError(volume.OpenFile(ctx, "/file", os.O_TRUNC, 0)), fs.ErrInvalid},
		{volume.Truncate(canceled, "/file", 0), context.Canceled},
	} {
		require.ErrorIs(t, test.actual, test.expected, "case %d", index)
	}
	requireContents(t, volume, "/file", "contents")
}

func TestConcurrentCreateAndAppend(t *testing.T) {
	ctx, volume := createVolume(t)
	const alphabet = "abcdefghijklmnop"
	offsets := make([]int64, len(alphabet))
	var writers errgroup.Group
	for index := range offsets {
		writers.Go(func() error {
			if err := volume.MkdirAll(ctx, "/var/log", 0o755); err != nil {
				return err
			}
			file, err := volume.OpenFile(ctx, "/var/log/shared", os.O_WRONLY|os.O_CREATE, 0o644)
			if err != nil {
				return err
			}
			defer file.Close()
			offsets[index], err = file.Append([]byte{alphabet[index]})
			return err
		})
	}
	require.NoError(t, writers.Wait())
	expected := slices.Repeat([]byte("?"), len(alphabet))
	for index, offset := range offsets {
		expected[offset] = alphabet[index]
	}
	requireContents(t, volume, "/var/log/shared", string(expected))
}
