package fragment

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The index cannot write its tables, or its manifest, which also blocks Pebble's Metrics.
func TestCrashAfterRemovalWithoutCheckpointKeepsMovedBlocks(t *testing.T) {
	for _, blockedName := range []string{".sst", "MANIFEST"} {
		t.Run(blockedName, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isFull atomic.Bool
				disk := vfs.NewCrashableMem()
				s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, blockedName) {
						return syscall.ENOSPC
					}
					return nil
				})))
				defer func() {
					isFull.Store(false)
					time.Sleep(time.Second)
				}()
				const fragmentCount = 40
				for id := range fragmentCount {
					if id == fragmentCount/2 {
						require.NoError(t, s.Checkpoint()) // The index never learns of the later puts.
					}
					mustPut(t, s, newRange(id, 0, 8))
				}
				time.Sleep(2 * time.Second)
				isFull.Store(true)
				fileBytes := s.log.GetUsage().FileBytes
				for id := range fragmentCount {
					mustApply(t, s, Erase, newRange(id, 1, 7))
				}
				time.Sleep(2 * reclaimInterval)
				require.Less(t, s.log.GetUsage().FileBytes, fileBytes/3)

				reopened := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
				for id := range fragmentCount {
					requireReadable(t, reopened, newRange(id, 0, 1))
					info, err := reopened.GetInfo(newRange(id, 0, 1).Key())
					require.NoError(t, err)
					require.Equal(t, testOperation, info.Operation, "the put of fragment %d can still commit", id)
				}
			})
		})
	}
}

// Pebble panics if a write to its manifest fails, so the write must outlast Close.
func TestCloseWhileManifestWriteLacksSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		disk := vfs.NewCrashableMem()
		s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		})))
		stored := newRange(1, 0, 8)
		mustPut(t, s, stored)
		isFull.Store(true)
		require.ErrorIs(t, s.Checkpoint(), syscall.ENOSPC)
		time.Sleep(2 * spaceRefreshInterval) // The index monitor now waits for the manifest too.

		require.ErrorIs(t, s.Close(), syscall.ENOSPC)
		requireReadable(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), stored)

		isFull.Store(false)
		time.Sleep(time.Second)
		requireReadable(t, openStore(t, disk), stored) // The shutdown has released the directory's lock.
	})
}

func TestStoreWaitsForFileDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isExhausted atomic.Bool
		opens := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList}
		s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isExhausted.Load() && slices.Contains(opens, op.Kind) {
				return syscall.EMFILE
			}
			return nil
		})))
		for id := range 3 {
			isExhausted.Store(true)
			time.AfterFunc(2*reclaimInterval, func() { isExhausted.Store(false) })
			mustPut(t, s, newRange(id, 0, 30))
			mustApply(t, s, Erase, newRange(id, 1, 29))
			time.Sleep(3 * reclaimInterval)
			requireReadable(t, s, newRange(id, 0, 1))
		}
		require.Empty(t, s.Failed())
	})
}
