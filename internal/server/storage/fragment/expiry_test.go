package fragment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testGarbageAge = 2 * time.Minute

func openExpiringStore(t *testing.T, fileSystem vfs.FS) *Store {
	return openStore(t, fileSystem, func(options *Options) { options.MaxGarbageAge, options.SegmentSize = testGarbageAge, 4<<20 })
}

func TestExpiredBlocksAreErasedWithoutCopying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		s := openExpiringStore(t, fileSystem)
		mustPut(t, s, newRange(1, 0, 250), newRange(2, 0, 250))
		for index := range 3 { // Later deletions restart the age of an erased segment, also after a crash.
			deleted := newRange(1, index, 1)
			mustApply(t, s, Delete, deleted)
			time.Sleep(testGarbageAge / 2)
			require.True(t, isOnDisk(t, s, deleted))
			time.Sleep(testGarbageAge/2 + time.Minute)
			space := s.getSpace()
			require.Zero(t, space.chargedBytes-space.putBytes, "copied bytes")

			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, s.Close())
			s = openExpiringStore(t, fileSystem)
			require.False(t, isOnDisk(t, s, deleted))
			requireReadable(t, s, newRange(1, index+1, 249-index), newRange(2, 0, 250))
		}
	})
}

func TestExpiredBlockBehindDamagedHeaderIsCompactedAway(t *testing.T) {
	for _, offset := range []int{-checksumSize - 1, -checksumSize - recordHeaderSize - 1} { // The store's header, and the log's.
		synctest.Test(t, func(t *testing.T) {
			s, deleted := openExpiringStore(t, vfs.NewMem()), newRange(2, 0, 1)
			mustPut(t, s, newRange(1, 0, 250), deleted, newRange(3, 0, 250))
			require.NoError(t, s.log.Rotate())
			flipBit(t, s, deleted, offset)
			mustApply(t, s, Delete, deleted)
			require.True(t, isOnDisk(t, s, deleted))
			time.Sleep(testGarbageAge + time.Minute)
			require.False(t, isOnDisk(t, s, deleted))
			requireReadable(t, s, newRange(1, 0, 250), newRange(3, 0, 250))
		})
	}
}
