package smb_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// BenchmarkSyncedWrites writes 1-4,096 bytes at unaligned offsets and syncs them, through a mount and through SMB in
// turn. Each writer has a file of 16 MiB, which is verified at the end.
func BenchmarkSyncedWrites(b *testing.B) {
	cluster, mountpoint := devclustertest.Start(b, devcluster.Options{MetaCount: 3, StorageCount: 3}), b.TempDir()
	server, stop := startCommand(b, cluster)
	defer stop()
	mount := exec.Command(devclustertest.GetExecutable(b), "mount", mountpoint, "--config", cluster.ConfigPath())
	require.NoError(b, mount.Start())
	defer func() { require.NoError(b, cmp.Or(mount.Process.Signal(os.Interrupt), mount.Wait())) }()
	require.Eventually(b, func() bool {
		var status unix.Statfs_t
		return unix.Statfs(mountpoint, &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC
	}, time.Minute, 10*time.Millisecond)

	type writer struct {
		model      []byte
		viaMount   *os.File
		viaSMB     *smbclient.File
		randomness *rand.Rand
	}
	writers := make([]writer, 16)
	for index := range writers {
		w, name := &writers[index], fmt.Sprint(index)
		w.model, w.randomness = clienttest.NewRandomBytes(uint64(index), 16<<20), rand.New(rand.NewPCG(uint64(index), 0))
		require.NoError(b, os.WriteFile(filepath.Join(mountpoint, name), w.model, 0o644))
		socket, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", server.Port))
		require.NoError(b, err)
		connection, err := smbclient.Connect(socket, ntlm.Credential{User: server.User, Password: server.Password}, server.Share)
		require.NoError(b, err)
		w.viaSMB = (&laptop{Client: connection, t: b}).openFile(name, readWrite, winfs.ShareAll)
		w.viaMount, err = os.OpenFile(filepath.Join(mountpoint, name), os.O_RDWR, 0)
		require.NoError(b, err)
		defer w.viaMount.Close()
	}
	writeFunctions := map[string]func(writer, []byte, int) error{
		"mount": func(w writer, data []byte, offset int) error {
			_, err := w.viaMount.WriteAt(data, int64(offset))
			return cmp.Or(err, w.viaMount.Sync())
		},
		"smb": func(w writer, data []byte, offset int) error {
			err := w.viaSMB.Write(uint64(offset), data)
			_, flushErr := w.viaSMB.Call(message.Flush, message.HandleRequest{StructureSize: 24, FileID: w.viaSMB.ID})
			return cmp.Or(err, flushErr)
		},
	}
	for _, writerCount := range []int{1, 1, 1, 16, 16, 16} {
		for _, name := range []string{"mount", "smb"} {
			b.Run(fmt.Sprintf("%s/%d", name, writerCount), func(b *testing.B) {
				var group errgroup.Group
				var writeCount atomic.Int64
				for _, w := range writers[:writerCount] {
					group.Go(func() (err error) {
						for err == nil && writeCount.Add(1) <= int64(b.N) {
							data, offset := clienttest.NewRandomBytes(w.randomness.Uint64(), 1+w.randomness.IntN(4096)), w.randomness.IntN(len(w.model)-4096)
							copy(w.model[offset:], data)
							err = writeFunctions[name](w, data, offset)
						}
						return err
					})
				}
				require.NoError(b, group.Wait())
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			})
		}
	}
	for _, w := range writers {
		for offset := 0; offset < len(w.model); offset += 1 << 20 {
			actual, err := w.viaSMB.Read(uint64(offset), 1<<20)
			require.NoError(b, err)
			require.Equal(b, w.model[offset:][:1<<20], actual)
		}
	}
}
