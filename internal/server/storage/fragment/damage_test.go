package fragment

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// injectReadErrors fails the reads of segment files with EIO while shouldFail returns true.
func injectReadErrors(fileSystem vfs.FS, shouldFail func(offset int64) bool) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") && shouldFail(op.Offset) {
			return syscall.EIO
		}
		return nil
	}))
}

// TestReadErrorsRemoveNothing runs random calls, compactions and crashes while all or some reads fail. Whenever the
// reads work again, the store must return every block that was put and not removed, and no file may hold an erased one.
func TestReadErrorsRemoveNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runWithReadErrors(t, rand.New(rand.NewPCG(seed, 3))) })
		})
	}
}

func runWithReadErrors(t *testing.T, random *rand.Rand) {
	const blockCount = 6
	memory := vfs.NewCrashableMem()
	var failureModulus atomic.Int64 // 0 while all reads work
	shouldFail := func(offset int64) bool {
		return failureModulus.Load() > 0 && offset/slotSize%failureModulus.Load() == 0
	}
	s := openStore(t, injectReadErrors(memory, shouldFail))
	var expected []Bitmap
	var erased []Range
	check := func() {
		failureModulus.Store(0)
		for id, blocks := range expected {
			key := newRange(id, 0, 1).Key()
			requireReadable(t, s, slices.Collect(key.Ranges(blocks))...)
			require.NoError(t, s.Verify(key, blocks))
			info, err := s.GetInfo(key)
			require.NoError(t, err)
			require.Equal(t, blocks, info.Live, "fragment %d", id)
			require.Equal(t, blocks, info.Unconfirmed, "fragment %d", id)
		}
	}
	for range 250 {
		choice := random.IntN(100)
		if choice < 20 || len(expected) == 0 {
			mustPut(t, s, newRange(len(expected), 0, blockCount))
			expected = append(expected, NewBitmap(0, blockCount))
			continue
		}
		id := random.IntN(len(expected))
		r := newRange(id, random.IntN(blockCount), 1)
		isStored := expected[id].Has(r.getFirstIndex())
		switch {
		case choice < 45 && isStored:
			kind := []ChangeKind{Delete, Erase}[choice%2]
			mustApply(t, s, kind, r)
			if expected[id] = expected[id].AndNot(r.Blocks()); kind == Erase {
				erased = append(erased, r)
			}
		case choice < 55 && isStored:
			if err := readBlocks(s, r); err != nil {
				require.ErrorIs(t, err, errcode.Corrupt)
			}
		case choice < 60 && isStored:
			mustPut(t, s, r)
		case choice < 72:
			failureModulus.Store(random.Int64N(4))
		case choice < 76:
			require.NoError(t, s.Scrub(t.Context()))
		case choice < 86:
			require.NoError(t, s.Compact(t.Context()))
		case choice < 93:
			time.Sleep(time.Minute)
			synctest.Wait()
			for _, r := range erased {
				require.False(t, isOnDisk(t, s, r), "%+v", r)
			}
			erased = nil
		case choice < 96:
			require.NoError(t, s.Checkpoint())
			synctest.Wait()
			memory = memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, s.Close())
			failureModulus.Store(0)
			s = openStore(t, injectReadErrors(memory, shouldFail))
		default:
			check()
		}
	}
	check()
	require.NoError(t, s.Compact(t.Context()))
	require.Zero(t, s.GetStats().GarbageBytes)
}

// fillSealedSegment puts fragments 1 to 3, of 4 blocks each, into one sealed segment, and returns its path and contents.
func fillSealedSegment(t *testing.T, s *Store) (path string, contents []byte) {
	mustPut(t, s, newRange(1, 0, 4), newRange(2, 0, 4), newRange(3, 0, 4))
	require.NoError(t, errors.Join(s.log.Rotate(), s.Checkpoint()))
	for path, contents = range readLogFiles(t, s) {
		if strings.HasSuffix(path, ".sealed") {
			return path, contents
		}
	}
	require.Fail(t, "the log has no sealed segment")
	return "", nil
}

func writeSegment(t *testing.T, fileSystem vfs.FS, path string, contents []byte) {
	require.NoError(t, disk.WriteFile(fileSystem, fileSystem.PathDir(path), fileSystem.PathBase(path), contents))
}

func listDamagedRanges(t *testing.T, s *Store) (ranges []Range) {
	infos, err := s.ListDamaged(nil, 100)
	require.NoError(t, err)
	for _, info := range infos {
		ranges = slices.AppendSeq(ranges, info.Key.Ranges(info.Damaged))
	}
	return ranges
}

func TestTruncatedSegmentIsDamagedUntilItsFileReturns(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, memory)
	path, contents := fillSealedSegment(t, s)
	require.NoError(t, s.Close())

	writeSegment(t, memory, path, contents[:len(contents)-5*slotSize])
	s = openStore(t, memory)
	require.ElementsMatch(t, []Range{newRange(2, 3, 1), newRange(3, 0, 4)}, listDamagedRanges(t, s))
	require.NoError(t, errors.Join(s.Close(), memory.Remove(path)))

	s = openStore(t, memory)
	require.Len(t, listDamagedRanges(t, s), 3)
	require.NoError(t, errors.Join(s.Compact(t.Context()), s.Close()))

	writeSegment(t, memory, path, contents)
	s = openStore(t, memory)
	require.NoError(t, s.Compact(t.Context()))
	requireReadable(t, s, newRange(1, 0, 4), newRange(2, 0, 4), newRange(3, 0, 4))
}

func TestTruncatedActiveSegmentIsDamaged(t *testing.T) {
	memory := vfs.NewCrashableMem()
	s := openStore(t, memory)
	mustPut(t, s, newRange(1, 0, 4), newRange(2, 0, 4))
	require.NoError(t, s.Checkpoint())
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	for path, contents := range readLogFiles(t, s) {
		if strings.HasSuffix(path, ".active") {
			writeSegment(t, crashed, path, contents[:6*slotSize])
		}
	}
	require.Equal(t, []Range{newRange(2, 0, 4)}, listDamagedRanges(t, openStore(t, crashed)))
}

func TestErasureDoesNotRecreateLostSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		s := openStore(t, memory)
		mustPut(t, s, newRange(0, 0, 18))
		path, _ := fillSealedSegment(t, s)
		require.NoError(t, memory.Remove(path))
		mustApply(t, s, Erase, newRange(3, 3, 1))
		time.Sleep(time.Minute)
		require.NotContains(t, readLogFiles(t, s), path)
		damaged := listDamagedRanges(t, s)
		require.ElementsMatch(t, []Range{newRange(0, 0, 18), newRange(1, 0, 4), newRange(2, 0, 4), newRange(3, 0, 3)}, damaged)

		mustPut(t, s, damaged...)
		require.NoError(t, s.Compact(t.Context()))
		requireReadable(t, s, damaged...)
	})
}

// Only the flag keeps a server from erasing a block that a move has left behind.
func TestReplayedCompactionKeepsDamageFlag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		memory, r := vfs.NewCrashableMem(), newRange(1, 0, 4)
		s := openStore(t, injectReadErrors(memory, func(int64) bool { return isFailing.Load() }))
		fillSealedSegment(t, s)
		isFailing.Store(true)
		require.ErrorIs(t, readBlocks(s, r), errcode.Corrupt)
		isFailing.Store(false)
		require.NoError(t, s.Checkpoint())
		synctest.Wait()
		sealed, _ := s.listCandidates()
		require.NoError(t, s.newCompactor(false).emptySegment(t.Context(), sealed[0]))
		require.Equal(t, []Range{r}, listDamagedRanges(t, openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))))
	})
}
