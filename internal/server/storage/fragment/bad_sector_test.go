package fragment

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/badsector"
)

const sectorTestRangeCount = 40

func useLargeSegments(options *Options) { options.SegmentSize = 1 << 20 }

// putSmallRanges fills a part of one segment, with a record header in nearly every page.
func putSmallRanges(t *testing.T, s *Store) (ranges []Range) {
	for id := range sectorTestRangeCount {
		ranges = append(ranges, newRange(id, 0, 1))
	}
	mustPut(t, s, ranges...)
	return ranges
}

// findLargestFile returns the path of the largest file with the given extension in a directory of the store.
func findLargestFile(t *testing.T, fileSystem vfs.FS, directory, extension string) (largestPath string) {
	var size int64
	names, err := fileSystem.List(path.Join(testDirectory, directory))
	require.NoError(t, err)
	for _, name := range names {
		filePath := path.Join(testDirectory, directory, name)
		if info, err := fileSystem.Stat(filePath); err == nil && path.Ext(name) == extension && info.Size() > size {
			largestPath, size = filePath, info.Size()
		}
	}
	require.Positive(t, size)
	return largestPath
}

func listUnreadableRanges(s *Store, ranges []Range) (unreadable []Range) {
	for _, r := range ranges {
		if readBlocks(s, r) != nil {
			unreadable = append(unreadable, r)
		}
	}
	return unreadable
}

func TestReplacingBlocksOfBadSectorRemovesItsSegment(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG} {
		synctest.Test(t, func(t *testing.T) {
			var sectors badsector.Set
			s := openStore(t, sectors.Wrap(vfs.NewMem()), useLargeSegments)
			ranges := putSmallRanges(t, s)
			require.NoError(t, s.log.Rotate())
			segmentPath := findLargestFile(t, s.options.FS, "log", ".sealed")
			sectors.DamageWithError(segmentPath, 10*badsector.PageSize, 1, errno)
			damaged := listUnreadableRanges(s, ranges)
			require.Len(t, damaged, 2)
			mustPut(t, s, damaged...)
			time.Sleep(time.Minute)
			require.Empty(t, s.Failed())
			requireReadable(t, s, ranges...)
			require.Zero(t, sectors.CountPages())
		})
	}
}

func TestErasureKeepsNeighborInUnreadablePageAndFinishesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sectors badsector.Set
		s := openStore(t, sectors.Wrap(vfs.NewMem()), useLargeSegments)
		ranges := putSmallRanges(t, s)
		require.NoError(t, s.log.Rotate())
		segmentPath := findLargestFile(t, s.options.FS, "log", ".sealed")
		sectors.Damage(segmentPath, 10*badsector.PageSize, 1)
		damaged := listUnreadableRanges(s, ranges)
		mustApply(t, s, Erase, damaged[1])
		time.Sleep(time.Minute)
		require.Empty(t, s.Failed())
		require.True(t, isOnDisk(t, s, damaged[1]))
		sectors.Heal()
		time.Sleep(time.Minute)
		require.Equal(t, damaged[1:], listUnreadableRanges(s, ranges))
		require.False(t, isOnDisk(t, s, damaged[1]))
	})
}

// crashWithActiveSegment returns a disk whose blocks are all in an unsealed segment, and in no checkpoint.
func crashWithActiveSegment(t *testing.T) (disk *vfs.MemFS, segmentPath string, ranges []Range) {
	memory := vfs.NewCrashableMem()
	s := openStore(t, memory, useLargeSegments)
	ranges = putSmallRanges(t, s)
	disk = memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, s.Close())
	segmentPath = findLargestFile(t, disk, "log", ".active")
	return disk, segmentPath, ranges
}

func TestStartGoesOnAfterBadSectorAndRegainsItsBlocks(t *testing.T) {
	lastPage := sectorTestRangeCount * getRecordSize(NewBitmap(0, 1)) / badsector.PageSize
	for _, page := range []int64{0, 10, lastPage - 1, lastPage, lastPage + 1} {
		t.Run(fmt.Sprint(page), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var sectors badsector.Set
				disk, segmentPath, ranges := crashWithActiveSegment(t)
				sectors.Damage(segmentPath, page*badsector.PageSize, 1)
				s := openStore(t, sectors.Wrap(disk), useLargeSegments)
				require.LessOrEqual(t, len(listUnreadableRanges(s, ranges)), 2)
				require.NoError(t, s.Compact(t.Context()))
				require.NoError(t, s.Close())
				s = openStore(t, sectors.Wrap(disk), useLargeSegments)
				time.Sleep(time.Minute)
				require.NoError(t, s.Compact(t.Context()))

				sectors.Heal()
				time.Sleep(time.Minute)
				requireReadable(t, s, ranges...)
				mustApply(t, s, Erase, ranges...)
				time.Sleep(time.Minute)
				for _, r := range ranges {
					require.False(t, isOnDisk(t, s, r))
				}
			})
		})
	}
}

func TestSegmentWithLastingGapIsRemovedAtMaxGarbageAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sectors badsector.Set
		disk, segmentPath, ranges := crashWithActiveSegment(t)
		sectors.Damage(segmentPath, 0, 1)
		s := openStore(t, sectors.Wrap(disk), useLargeSegments, func(options *Options) { options.MaxGarbageAge = 5 * time.Minute })
		time.Sleep(8 * time.Minute)
		require.Equal(t, ranges[:1], listUnreadableRanges(s, ranges))
		require.False(t, isOnDisk(t, s, ranges[0]))
	})
}

func TestStartOnUnreadableDriveFailsAndChangesNothing(t *testing.T) {
	var sectors badsector.Set
	disk, segmentPath, ranges := crashWithActiveSegment(t)
	sectors.Damage(segmentPath, 0, 1<<20)
	_, err := Open(Options{FS: sectors.Wrap(disk), Directory: testDirectory})
	require.ErrorIs(t, err, syscall.EIO)
	requireReadable(t, openStore(t, disk), ranges...)
}

func TestCorruptInodeDamagesOnlyItsSegment(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk, segmentPath, ranges := crashWithActiveSegment(t)
			if isSealed {
				require.NoError(t, openStore(t, disk).Close())
			}
			prefix, isCorrupt := strings.TrimSuffix(segmentPath, ".active"), isSealed
			corruptFS := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if strings.HasPrefix(op.Path, prefix) && (isCorrupt || !isSealed) {
					return syscall.EBADMSG
				}
				return nil
			}))
			isCorrupt = false // A sealed segment becomes corrupt while the store runs.
			s := openStore(t, corruptFS)
			isCorrupt = true
			require.Equal(t, ranges, listUnreadableRanges(s, ranges))
			mustPut(t, s, ranges...)
			time.Sleep(time.Minute)
			require.NoError(t, s.Close())
			requireReadable(t, openStore(t, corruptFS), ranges...)
		})
	}
}

func TestIndexIsRebuiltOnlyIfItStaysUnreadable(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		var sectors badsector.Set
		disk := sectors.Wrap(vfs.NewMem())
		s := openStore(t, disk)
		ranges := putSmallRanges(t, s)
		mustApply(t, s, Confirm, ranges...)
		require.NoError(t, s.Close())
		tablePath := findLargestFile(t, disk, "index", ".sst")
		sectors.Damage(tablePath, 0, 1)
		_, err := Open(s.options)
		require.ErrorIs(t, err, syscall.EIO)
		if isTransient {
			sectors.Heal()
		}
		s = openStore(t, disk)
		requireReadable(t, s, ranges...)
		require.Equal(t, isTransient, s.GetStats().UnconfirmedCount == 0, "a rebuild forgets the confirmations")
	}
}

// Pages fail and heal at random, across crashes, rebuilds and compactions. No fault changes a byte.
func TestTransientBadSectorsLoseNoBlock(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			var sectors badsector.Set
			random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			s := openStore(t, sectors.Wrap(memory))
			damageSegment := func(extension string) {
				names, err := memory.List(testDirectory + "/log")
				require.NoError(t, err)
				if names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != extension }); len(names) > 0 {
					slices.Sort(names)
					sectors.Damage(path.Join(testDirectory, "log", names[random.IntN(len(names))]), random.Int64N(64<<10), 1)
				}
			}
			var kept []Range
			for id := range 100 {
				r := newRange(id, 0, 1+random.IntN(3))
				mustPut(t, s, r)
				switch choice := random.IntN(20); {
				case choice < 8:
					mustApply(t, s, []ChangeKind{Delete, Erase}[choice%2], r)
					continue
				case choice < 13:
					damageSegment(".sealed")
				case choice < 15:
					require.NoError(t, s.Compact(t.Context()))
				case choice < 17:
					synctest.Wait()
					crashed := memory.CrashClone(vfs.CrashCloneCfg{})
					s.Fail(syscall.EINTR)
					_ = s.Close()
					memory = crashed
					if damageSegment(".active"); choice == 15 {
						writeSegment(t, memory, path.Join(testDirectory, corruptionMarkerName), nil)
					}
					s = openStore(t, sectors.Wrap(memory))
				}
				kept = append(kept, r)
			}
			sectors.Heal()
			time.Sleep(time.Minute)
			requireReadable(t, s, kept...)
		})
	}
}
