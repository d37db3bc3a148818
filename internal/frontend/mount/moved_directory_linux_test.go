package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The kernel needs the lock of the old parent to move a directory's dentry, and each creation holds that lock.
func TestStatFindsDirectoryMovedOutOfBusyParent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: startMount(t, cluster).path}
	require.NoError(t, errors.Join(os.Mkdir(f.onA("spool"), 0o755), os.Mkdir(f.onA("done"), 0o755)))
	var isStopping atomic.Bool
	var creators errgroup.Group
	defer func() {
		isStopping.Store(true)
		require.NoError(t, creators.Wait())
	}()
	for creator := range 3 {
		creators.Go(func() (err error) {
			for index := 0; err == nil && !isStopping.Load(); index++ {
				err = os.WriteFile(f.onA(fmt.Sprintf("spool/file-%d-%d", creator, index)), nil, 0o644)
			}
			return err
		})
	}
	for index := range 20 {
		source, target := fmt.Sprint("spool/", index), fmt.Sprint("done/", index)
		require.NoError(t, errors.Join(os.Mkdir(f.onA(source), 0o755), os.Mkdir(f.onA(source+"-inner"), 0o755)))
		require.NoError(t, errors.Join(os.Rename(f.onB(source), f.onB(target)), os.Rename(f.onB(source+"-inner"), f.onB(target+"/inner"))))
		f.statPath(f.onA(target + []string{"", "/inner"}[index%2]))
	}
}

// A rename between directories holds the lock that the kernel needs to move the dentry of its source.
func TestRenameFindsMovedDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, errors.Join(os.MkdirAll(f.onA("first/job"), 0o755), os.MkdirAll(f.onA("first/open"), 0o755), os.Mkdir(f.onA("second"), 0o755)))
	require.NoError(t, os.Rename(f.onB("first/job"), f.onB("second/job")))
	require.NoError(t, unix.Rename(f.onA("second/job"), f.onA("job")))

	// Without such a conflict the directory keeps its node, so its descriptors follow it.
	directory := f.openFile(f.onA("first/open"), os.O_RDONLY)
	require.NoError(t, os.Rename(f.onB("first/open"), f.onB("second/open")))
	for range 3 {
		f.statPath(f.onA("second/open"))
	}
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory.Fd()))
	require.NoError(t, err)
	require.Equal(t, f.onA("second/open"), path)
}
