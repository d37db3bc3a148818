package fragment

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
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

// An open file would keep the drive from being unmounted.
func TestStoreOnFailedDriveClosesEveryFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for workingCount := int64(0); workingCount < 1500; workingCount += 1 + workingCount/100 {
		var operationCount atomic.Int64
		disk, writeOpenFiles := vfstest.WithOpenFileTracking(vfs.NewMem())
		s, err := Open(Options{Directory: testDirectory, SegmentSize: 64 << 10, CacheBytes: 32 << 10, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileClose && operationCount.Add(1) > workingCount {
				return syscall.EIO
			}
			return nil
		}))})
		for id := 0; err == nil; id++ {
			r := newRange(id, 0, 4)
			err = putBlocks(s, r, false)
			_, _ = s.Apply([]Change{{Kind: Erase, Key: r.Key(), Blocks: NewBitmap(0, 1)}})
			if id%4 == 0 {
				_ = s.Compact(t.Context())
			}
		}
		if s != nil {
			require.Error(t, s.Close())
		}
		var openFiles strings.Builder
		writeOpenFiles(&openFiles)
		require.Empty(t, openFiles.String(), "the drive failed after %d operations", workingCount)
	}
}
