package fragment

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestFailedManifestWriteStopsOnlyStoreAndLosesNothing(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync} {
		var isFailing atomic.Bool
		disk := vfs.NewCrashableMem()
		s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.Contains(op.Path, "MANIFEST") && isFailing.Load() {
				return syscall.EIO
			}
			return nil
		})))
		mustPut(t, s, newRange(1, 0, 10))
		require.NoError(t, s.Checkpoint())
		mustApply(t, s, Delete, newRange(1, 1, 9))
		isFailing.Store(true)
		require.ErrorIs(t, s.Compact(t.Context()), errcode.Unavailable)
		require.ErrorIs(t, <-s.Failed(), syscall.EIO)
		require.Error(t, s.Close())
		requireReadable(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), newRange(1, 0, 10))

		_, err := Open(s.options)
		require.ErrorContains(t, err, syscall.EIO.Error())
		requireReadable(t, openStore(t, disk), newRange(1, 0, 1))
	}
}
