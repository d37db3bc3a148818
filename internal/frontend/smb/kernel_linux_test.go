//go:build cifs

package smb_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/clienttest"
)

// mountWithKernel starts a server, and returns a function that joins names to a cifs mount of it.
func mountWithKernel(t *testing.T, cluster *devcluster.Cluster) func(name string) string {
	server, stop := startCommand(t, cluster)
	mountpoint := t.TempDir()
	options := fmt.Sprintf("ip=127.0.0.1,port=%d,username=%s,password=%s,vers=3.1.1,sign,nocase,iocharset=utf8,actimeo=0", server.Port, server.User, server.Password)
	require.NoError(t, unix.Mount("//127.0.0.1/"+server.Share, mountpoint, "cifs", 0, options))
	t.Cleanup(func() {
		require.NoError(t, unix.Unmount(mountpoint, 0))
		stop()
	})
	return func(name string) string { return filepath.Join(mountpoint, name) }
}

// TestKernelClient needs root and the cifs module. .ci/test-kernel runs it.
func TestKernelClient(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{MetaCount: 1, StorageCount: 3})
	first, second := mountWithKernel(t, cluster), mountWithKernel(t, cluster)
	data := clienttest.NewRandomBytes(1, 1<<20+5000)
	require.NoError(t, os.Mkdir(first("Matter"), 0o755))
	require.NoError(t, os.WriteFile(first("Matter/draft"), data, 0o644))
	require.NoError(t, os.WriteFile(first("Matter/Brief: é"), []byte("old"), 0o644))
	require.NoError(t, os.Rename(first("Matter/draft"), first("Matter/Brief: é")))
	entries, err := os.ReadDir(second("Matter"))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, "Brief: é", entries[0].Name())

	files := make([]*os.File, 2)
	for index, getPath := range []func(string) string{first, second} {
		files[index], err = os.OpenFile(getPath("MATTER/brief: é"), os.O_RDWR, 0)
		require.NoError(t, err)
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: 4000, Len: 200}
	require.NoError(t, unix.FcntlFlock(files[0].Fd(), unix.F_SETLK, &lock))
	require.ErrorIs(t, unix.FcntlFlock(files[1].Fd(), unix.F_SETLK, &lock), unix.EACCES)
	_, err = files[0].WriteAt([]byte("changed"), 4093)
	require.NoError(t, err)
	require.NoError(t, files[0].Sync())
	require.NoError(t, files[0].Close())
	require.NoError(t, unix.FcntlFlock(files[1].Fd(), unix.F_SETLKW, &lock))
	require.NoError(t, files[1].Truncate(1<<20+1))
	require.NoError(t, files[1].Close())

	require.NoError(t, os.Link(second("Matter/Brief: é"), second("link")))
	actual, err := os.ReadFile(first("link"))
	require.NoError(t, err)
	require.Equal(t, clienttest.WriteModel(data, []byte("changed"), 4093)[:1<<20+1], actual)
	linkInfo, err := os.Stat(first("link"))
	require.NoError(t, err)
	fileInfo, err := os.Stat(first("Matter/Brief: é"))
	require.NoError(t, err)
	require.True(t, os.SameFile(linkInfo, fileInfo))
	var capacity unix.Statfs_t
	require.NoError(t, unix.Statfs(first(""), &capacity))
	require.Positive(t, capacity.Bavail)
	require.ErrorIs(t, unix.Rmdir(second("Matter")), unix.ENOTEMPTY)
	require.NoError(t, os.RemoveAll(second("Matter")))
	require.NoDirExists(t, first("Matter"))
}
