package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// Each call would fit into the quota without the buffered write that precedes it.
func TestCallPastQuotaKeepsBufferedWrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const bufferedSize, size = 2 << 20, 7 << 20
	for name, call := range map[string]func(file, other *os.File) error{
		"Ftruncate":        func(file, _ *os.File) error { return file.Truncate(bufferedSize + size) },
		"SparseWrite":      func(file, _ *os.File) error { _, err := file.WriteAt([]byte("x"), bufferedSize+size); return err },
		"WriteToOther":     func(_, other *os.File) error { _, err := other.Write(make([]byte, size)); return err },
		"TruncateOfOther":  func(_, other *os.File) error { return os.Truncate(other.Name(), size) },
		"FallocateOfOther": func(_, other *os.File) error { return unix.Fallocate(int(other.Fd()), 0, 0, size) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newQuotaFixture(t)
			file, other := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE), f.openFile(f.onA("other"), os.O_WRONLY|os.O_CREATE)
			f.writeString(file, repeatByte('a', bufferedSize))
			require.ErrorIs(t, call(file, other), syscall.ENOSPC)
			f.writeString(file, "later")
			require.NoError(t, file.Close())
			require.True(t, readFile(t, f.onB("file")) == repeatByte('a', bufferedSize)+"later", "the contents differ")
		})
	}
}

func setQuota(t *testing.T, cluster *devcluster.Cluster, limit string) {
	output, err := exec.Command(devclustertest.GetExecutable(t), "quota", "default", "--limit", limit, "--config", cluster.ConfigPath()).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The test is not parallel, because the child processes of other tests would close its descriptor, which commits the write.
// Its own child process precedes the open.
func TestBufferedWriteOutlastsQuotaUsedByOtherMount(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const quotaSize, size = 4 << 30, 2 << 20
	cluster := startCluster(t)
	setQuota(t, cluster, "4GiB")
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--write-back").path, rootB: startMount(t, cluster).path}
	file, other := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE), f.openFile(f.onB("other"), os.O_WRONLY|os.O_CREATE)
	f.writeString(file, repeatByte('a', size))
	require.ErrorIs(t, other.Truncate(quotaSize-size/2), syscall.ENOSPC)
	require.NoError(t, other.Truncate(quotaSize-4*size))
	require.NoError(t, file.Close())
	require.True(t, repeatByte('a', size) == readFile(t, f.onB("file")))
}

// newQuotaFixture has a quota of 8 MiB, and write-back on mount A.
func newQuotaFixture(t *testing.T) *fixture {
	cluster := startCluster(t)
	setQuota(t, cluster, "8MiB")
	return &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--write-back").path, rootB: startMount(t, cluster).path}
}

func TestOpenWithoutLookupKeepsTruncatedSize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newQuotaFixture(t)
	f.writeFile(f.onB("file"), repeatByte('a', 6<<20))
	first := f.openFile(f.onA("file"), os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, first.Sync())
	f.writeFile(f.onB("other"), repeatByte('a', 6<<20))
	second := f.openFile(fmt.Sprint("/dev/fd/", first.Fd()), os.O_WRONLY)
	f.writeString(second, "record")
	require.ErrorIs(t, second.Truncate(5<<20), syscall.ENOSPC)
	require.NoError(t, second.Close())
	require.Equal(t, "record", readFile(t, f.onB("file")))
}

// logrotate's copytruncate checks only write before it empties the log.
func TestWriteFailsAfterAnotherClientHasUsedTheQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newQuotaFixture(t)
	file := f.openFile(f.onA("log.1"), os.O_WRONLY|os.O_CREATE)
	f.writeString(file, "record")
	f.writeFile(f.onB("other"), repeatByte('a', 6<<20))
	_, err := file.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, file.Close())
	require.Equal(t, "record", readFile(t, f.onB("log.1")))
}
