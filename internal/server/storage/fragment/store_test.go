package fragment

import (
	"errors"
	"math"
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
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

func TestRealFileSystem(t *testing.T) {
	directory := t.TempDir()
	useDefaults := func(options *Options) { *options = Options{FS: vfs.Default, Directory: directory} }
	s := openStore(t, nil, useDefaults)
	_, err := Open(s.options)
	require.Error(t, err, "the directory is locked")
	mustPut(t, s, newRange(1, 0, format.FragmentBlocks), newRange(2, 255, 1))
	mustApply(t, s, Erase, newRange(1, 1, 254))
	require.NoError(t, s.Compact(t.Context()))
	require.Less(t, s.GetStats().DiskBytes, int64(1<<20))
	require.NoError(t, s.Close())
	require.ErrorIs(t, putBlocks(s, newRange(3, 0, 1), false), errcode.Closed)
	require.ErrorIs(t, readBlocks(s, newRange(1, 0, 1)), errcode.Closed)

	s = openStore(t, nil, useDefaults)
	requireReadable(t, s, newRange(1, 0, 1), newRange(1, 255, 1), newRange(2, 255, 1))
	require.False(t, isOnDisk(t, s, newRange(1, 1, 1)))
}

func TestInvalidInput(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	for _, r := range []Range{{}, {FirstBlock: 255, BlockCount: 2}, {BlockCount: math.MaxUint32}, {FirstBlock: math.MaxUint64, BlockCount: 1}} {
		require.ErrorIs(t, r.Validate(), errcode.InvalidArgument)
		require.ErrorIs(t, s.MarkDamaged(r), errcode.InvalidArgument)
	}
	r := newRange(1, 0, 2)
	require.ErrorIs(t, s.Read(r, make([]byte, 5)), errcode.InvalidArgument)
	var err error
	s.Put(r, testOperation, make([]byte, 5), false, func(result error) { err = result })
	require.ErrorIs(t, err, errcode.InvalidArgument)

	mustPut(t, s, r)
	s.Put(r, testOperation, make([]byte, 2*format.SealedBlockSize), false, func(result error) { err = result })
	require.NoError(t, err)
	requireReadable(t, s, r)
	s.Put(r, Operation{Session: 9}, generateBlocks(r), false, func(result error) { err = result })
	require.ErrorIs(t, err, errcode.InvalidArgument)
	_, err = s.Apply([]Change{{Kind: 99}})
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestReadOfOneBlockReadsOneSlot(t *testing.T) {
	var offsets []int64
	var isRecording atomic.Bool
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isRecording.Load() && strings.Contains(op.Path, "log") {
			offsets = append(offsets, op.Offset)
		}
		return nil
	})))
	mustPut(t, s, newRange(1, 0, format.FragmentBlocks))
	isRecording.Store(true)
	requireReadable(t, s, newRange(1, 200, 1))
	require.Equal(t, []int64{segmentlog.HeaderSize + recordHeaderSize + 200*slotSize}, offsets)
}

func TestCrashKeepsOperationAndStateOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		s := openStore(t, disk)
		mustPut(t, s, newRange(1, 0, 1), newRange(2, 0, 1))
		mustApply(t, s, Confirm, newRange(1, 0, 1))
		require.NoError(t, errors.Join(s.saveScrubCursor([]byte("1")), s.Checkpoint()))
		mustApply(t, s, Delete, newRange(1, 0, 1))
		require.NoError(t, s.saveScrubCursor([]byte("2")))
		mustPut(t, s, newRange(3, 0, 1))
		cursor, err := s.loadScrubCursor()
		require.NoError(t, err)
		require.Equal(t, "2", string(cursor))

		s = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		cursor, err = s.loadScrubCursor()
		require.NoError(t, err)
		require.Equal(t, "1", string(cursor))
		requireReadable(t, s, newRange(1, 0, 1))
		infos, err := s.ListUnconfirmed(nil, time.Now(), 10)
		require.NoError(t, err)
		require.Empty(t, infos)
		time.Sleep(time.Second)
		infos, err = s.ListUnconfirmed(nil, time.Now(), 10)
		require.NoError(t, err)
		require.Len(t, infos, 2)
		require.Equal(t, []Operation{testOperation, testOperation}, []Operation{infos[0].Operation, infos[1].Operation})
	})
}

func TestCopyFromReplicaKeepsOperationOfPut(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	results := make(chan error, 2)
	for index, operation := range []Operation{testOperation, {}} {
		r := newRange(1, index, 2)
		s.Put(r, operation, generateBlocks(r), false, func(err error) { results <- err })
	}
	require.NoError(t, errors.Join(<-results, <-results))
	info, err := s.GetInfo(newRange(1, 0, 1).Key())
	require.NoError(t, err)
	require.Equal(t, testOperation, info.Operation)
	requireReadable(t, s, newRange(1, 0, 3))
}

func TestLaterPagesOfListingAreCurrentWithoutCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		synctest.Wait()
		mustPut(t, s, newRange(0, 0, 2), newRange(3, 0, 2), newRange(6, 0, 2))
		all, err := s.ListGroup(0, nil, 3)
		require.NoError(t, err)
		_, err = s.Apply([]Change{{Kind: Delete, Key: all[1].Key, Blocks: all[1].Live}, {Kind: Delete, Key: all[2].Key, Blocks: NewBitmap(0, 1)}})
		require.NoError(t, err)

		commitCount := s.cache.commitCount
		page, err := s.ListGroup(0, &all[0].Key, 1)
		require.NoError(t, err)
		require.Len(t, page, 1)
		require.Equal(t, all[2].Key, page[0].Key)
		require.Equal(t, NewBitmap(1, 1), page[0].Live)
		require.Equal(t, commitCount, s.cache.commitCount)
	})
}

func TestRestartReadsOnlyRecordsAfterCheckpoint(t *testing.T) {
	disk := vfs.NewMem()
	s := openStore(t, disk)
	for id := range 50 {
		mustPut(t, s, newRange(id, 0, 20))
	}
	require.NoError(t, s.Close())
	var openCount atomic.Int32
	openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sealed") {
			openCount.Add(1)
		}
		return nil
	})))
	require.EqualValues(t, 1, openCount.Load())
}

func TestLostSegmentsAreReportedAsDamage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openStore(t, disk)
	mustPut(t, s, newRange(1, 0, 30), newRange(2, 0, 30), newRange(3, 0, 30))
	require.NoError(t, errors.Join(s.Close(), disk.RemoveAll(s.getPath("log"))))
	s = openStore(t, disk)
	require.Len(t, listAll(t, s.ListDamaged), 3)
	require.Zero(t, s.GetStats().LiveBytes)

	// The new record must follow the checkpoint's position, or the replay would skip it.
	mustPut(t, s, newRange(1, 0, 30))
	requireReadable(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), newRange(1, 0, 30))
}

func TestFailedSyncIsNeverAcknowledged(t *testing.T) {
	var isFailing atomic.Bool
	disk := vfs.NewCrashableMem()
	s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".active") && isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	mustPut(t, s, newRange(1, 0, 1))
	isFailing.Store(true)
	for id := 2; id < 4; id++ {
		require.ErrorIs(t, putBlocks(s, newRange(id, 0, 1), false), errcode.Unavailable)
	}
	require.ErrorIs(t, <-s.Failed(), syscall.EIO)
	require.Error(t, s.Close())
	requireReadable(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), newRange(1, 0, 1))
}

func TestFailedIndexFlushKeepsSegments(t *testing.T) {
	var isFailing atomic.Bool
	disk := vfs.NewCrashableMem()
	s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".sst") && isFailing.Load() {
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
	requireReadable(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), newRange(1, 0, 1))
}

func TestScrubFindsDamageAndPutRepairsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		mustPut(t, s, newRange(1, 0, 10), newRange(2, 0, 10))
		flipBit(t, s, newRange(1, 4, 1), 100)
		flipBit(t, s, newRange(1, 5, 1), -1) // its checksum
		time.Sleep(maxScrubDelay + time.Minute)
		infos, err := s.ListDamaged(nil, 10)
		require.NoError(t, err)
		require.Len(t, infos, 1)
		require.Equal(t, []Range{newRange(1, 4, 2)}, slices.Collect(infos[0].Key.Ranges(infos[0].Damaged)))
		require.ErrorIs(t, readBlocks(s, newRange(1, 0, 10)), errcode.Corrupt)
		requireReadable(t, s, newRange(1, 0, 4), newRange(1, 6, 4))

		mustPut(t, s, newRange(1, 4, 2))
		requireReadable(t, s, newRange(1, 0, 10))
		require.Zero(t, s.GetStats().DamagedCount)
	})
}

func TestCompactionSurvivesDamage(t *testing.T) {
	for name, offset := range map[string]int{"record header": -checksumSize - 50, "log header": -checksumSize - recordHeaderSize - 10} {
		t.Run(name, func(t *testing.T) {
			s := openStore(t, vfs.NewMem())
			mustPut(t, s, newRange(1, 0, 3), newRange(2, 0, 3), newRange(3, 0, 3))
			flipBit(t, s, newRange(2, 0, 1), offset)
			flipBit(t, s, newRange(3, 1, 1), 0)
			mustApply(t, s, Delete, newRange(1, 0, 3))
			require.NoError(t, s.Compact(t.Context()))
			require.False(t, isOnDisk(t, s, newRange(1, 0, 1)))
			requireReadable(t, s, newRange(2, 0, 3), newRange(3, 0, 1), newRange(3, 2, 1))
			require.ErrorIs(t, readBlocks(s, newRange(3, 1, 1)), errcode.Corrupt)
		})
	}
}

func TestDiskUseConvergesAfterOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 0 })
		// Every 8th fragment stays: 8 MiB, half of a segment.
		for id := range 2000 {
			mustPut(t, s, newRange(id, 0, 8))
			if id%8 != 0 {
				mustApply(t, s, Delete, newRange(id, 0, 8))
			}
			time.Sleep(15 * time.Millisecond)
		}
		time.Sleep(3 * reclaimInterval)
		synctest.Wait()
		stats := s.GetStats()
		require.EqualValues(t, 2000*format.SealedBlockSize, stats.LiveBytes)
		require.Less(t, stats.DiskBytes, stats.LiveBytes*3/2)
		var fileBytes int64
		for _, data := range readLogFiles(t, s) {
			fileBytes += int64(len(data))
		}
		require.InDelta(t, fileBytes, stats.DiskBytes-s.getSpace().ballastBytes-s.log.GetUsage().ReserveFileBytes, 256<<10)
		for id := 0; id < 2000; id += 8 {
			requireReadable(t, s, newRange(id, 0, 8))
		}
	})
}

// TestErasedBlocksLeaveDisk erases blocks while puts keep segments recycling. The blocks are in a
// sealed segment that is not worth compacting, in the active segment, and in both a compaction's
// source and its copy.
func TestErasedBlocksLeaveDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		mustPut(t, s, newRange(1, 0, 200))
		nextID := 100
		overwrite := func(duration time.Duration) {
			for range duration / time.Second {
				mustPut(t, s, newRange(nextID, 0, 5))
				mustApply(t, s, Delete, newRange(nextID, 0, 5))
				nextID++
				time.Sleep(time.Second)
			}
			synctest.Wait()
		}
		mustPut(t, s, newRange(2, 0, 200))
		mustApply(t, s, Delete, newRange(2, 0, 198))
		overwrite(2 * reclaimInterval)
		mustPut(t, s, newRange(3, 0, 2))
		erased := []Range{newRange(1, 100, 1), newRange(2, 199, 1), newRange(3, 0, 1)}
		for _, r := range erased {
			require.True(t, isOnDisk(t, s, r))
		}
		mustApply(t, s, Erase, erased...)
		overwrite(4 * reclaimInterval)
		for _, r := range erased {
			require.False(t, isOnDisk(t, s, r), "%+v", r)
		}
		requireReadable(t, s, newRange(1, 0, 100), newRange(1, 101, 99), newRange(2, 198, 1), newRange(3, 1, 1))
	})
}

func TestErasedBlockLeavesTailOfRecycledSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.MaxGarbageAge = time.Nanosecond })
		mustPut(t, s, newRange(1, 0, 40))
		mustApply(t, s, Delete, newRange(1, 0, 39))
		time.Sleep(reclaimInterval + time.Second)
		// This put recycles the compacted segment, and ends before the old copy of block 39.
		mustPut(t, s, newRange(2, 0, 31))
		segments := s.log.ListSegments()
		require.True(t, segments[len(segments)-1].Recycled)
		mustApply(t, s, Erase, newRange(1, 39, 1))
		time.Sleep(3 * reclaimInterval)
		require.False(t, isOnDisk(t, s, newRange(1, 39, 1)))
	})
}

func TestErasureQueueAndGarbageAgeSurviveCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		setAge := func(options *Options) { options.MaxGarbageAge = 5 * time.Minute }
		s := openStore(t, disk, setAge)
		mustPut(t, s, newRange(1, 0, 200))
		deleted, erased := newRange(1, 7, 1), newRange(1, 9, 1)
		mustApply(t, s, Delete, deleted)
		time.Sleep(3*time.Minute + time.Second)
		mustApply(t, s, Erase, erased)
		require.NoError(t, s.Checkpoint())

		s = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), setAge)
		require.True(t, isOnDisk(t, s, erased))
		time.Sleep(time.Minute + time.Second)
		require.False(t, isOnDisk(t, s, erased))
		require.True(t, isOnDisk(t, s, deleted))
		time.Sleep(90 * time.Second)
		require.False(t, isOnDisk(t, s, deleted))
		requireReadable(t, s, newRange(1, 10, 190))
	})
}

// A segment gets one put or two, depending on the phase of the rounds. It is small either way.
func TestSmallSegmentsAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 8 << 20 })
		for id := range 3 * maxSmallSegments {
			mustPut(t, s, newRange(id, 0, 40))
			mustApply(t, s, Erase, newRange(id, 0, 1))
			time.Sleep(reclaimInterval)
			require.Less(t, len(s.log.ListSegments()), maxSmallSegments*3/2)
		}
	})
}

func TestCapacityKeepsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 16 << 20
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.CapacityBytes, options.SegmentSize = capacity, 0 })
		fill := func(firstID int, useReserve bool) int {
			for id := firstID; ; id++ {
				if err := putBlocks(s, newRange(id, 0, 4), useReserve); err != nil {
					require.ErrorIs(t, err, errcode.NoSpace)
					return id
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
		regularCount := fill(0, false)
		require.Greater(t, s.GetStats().LiveBytes, int64(capacity*3/4))
		count := fill(regularCount, true)
		require.Greater(t, count, regularCount+10)

		// No segment becomes empty, so freeing space takes copying.
		for id := range count {
			mustApply(t, s, Delete, newRange(id, 0, 2))
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.LessOrEqual(t, s.GetStats().DiskBytes, int64(capacity))
		}
		require.Greater(t, fill(count, false), count+count/4)
		for id := range count {
			requireReadable(t, s, newRange(id, 2, 2))
		}
	})
}

func TestPutsResumeAfterENOSPC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		disk := vfs.NewCrashableMem()
		s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			allocating := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate}
			if isFull.Load() && slices.Contains(allocating, op.Kind) {
				return syscall.ENOSPC
			}
			return nil
		})))
		mustPut(t, s, newRange(1, 0, 4), newRange(2, 0, 4))
		isFull.Store(true)
		mustApply(t, s, Erase, newRange(2, 0, 2))
		for id := 3; id < 40; id++ {
			require.ErrorIs(t, putBlocks(s, newRange(id, 0, 1), id%2 == 0), errcode.NoSpace)
			requireReadable(t, s, newRange(1, 0, 4))
			time.Sleep(time.Second)
		}
		isFull.Store(false)
		time.Sleep(2*reclaimInterval + time.Second/2)
		mustPut(t, s, newRange(3, 0, 1))
		require.Empty(t, s.Failed())
		require.False(t, isOnDisk(t, s, newRange(2, 0, 1)))

		s = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		requireReadable(t, s, newRange(1, 0, 4), newRange(2, 2, 2), newRange(3, 0, 1))
		require.EqualValues(t, 3, s.GetStats().FragmentCount)
	})
}

func TestDeletionOfOperationLeavesConfirmedBlocksToBeResolvedAgain(t *testing.T) {
	s, r := openStore(t, vfs.NewMem()), newRange(1, 0, 2)
	mustPut(t, s, r)
	confirmed := NewBitmap(0, 1)
	_, err := s.Apply([]Change{
		{Kind: Erase, Key: r.Key(), Blocks: r.Blocks(), IsConditional: true, Operation: Operation{Session: testOperation.Session + 1}},
		{Kind: Confirm, Key: r.Key(), Blocks: confirmed},
		{Kind: Erase, Key: r.Key(), Blocks: r.Blocks(), IsConditional: true, Operation: testOperation},
	})
	require.NoError(t, err)
	info, err := s.GetInfo(r.Key())
	require.NoError(t, err)
	require.Equal(t, Info{Key: r.Key(), Live: confirmed, Unconfirmed: confirmed, PutTime: info.PutTime}, info)
}
