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

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// The kernel needs the lock of the old parent to move a directory's dentry, and each creation holds that lock.
func TestStatFindsDirectoryMovedOutOfBusyParent(t *testing.T) {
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
	var statErr error
	for index := 0; index < 20 && statErr == nil; index++ {
		source, target := fmt.Sprint("spool/", index), fmt.Sprint("done/", index)
		require.NoError(t, os.Mkdir(f.onA(source), 0o755))
		require.NoError(t, os.Rename(f.onB(source), f.onB(target)))
		_, statErr = os.Stat(f.onA(target))
	}
	if statErr != nil {
		require.ErrorIs(t, statErr, unix.ESTALE)
	}
	knownbug.ExpectIntermittentFailure(t, "out1", func(t require.TestingT) { require.NoError(t, statErr) })
}
