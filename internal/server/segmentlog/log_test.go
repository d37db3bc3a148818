package segmentlog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const testDirectory = "data/log"

func openLog(t testing.TB, fileSystem vfs.FS) *Log {
	t.Helper()
	l, err := Open(Options{FS: fileSystem, Directory: testDirectory, SegmentSize: 64 << 10, MaxSpareSegments: 2})
	require.NoError(t, err)
	return l
}

func appendDurably(t testing.TB, l *Log, payload string) Position {
	t.Helper()
	position, err := l.Append(nil, []byte(payload))
	require.NoError(t, err)
	require.NoError(t, l.Sync())
	return position
}

func replayAll(l *Log) (payloads []string, err error) {
	err = l.Replay(Position{}, func(_ Position, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	return payloads, err
}

func requireRecords(t testing.TB, l *Log, expected ...string) {
	t.Helper()
	payloads, err := replayAll(l)
	require.NoError(t, err)
	require.Equal(t, expected, payloads)
}

func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	data[0] ^= 0x10
	_, err = file.WriteAt(data, offset)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestAppendReadAndReopen(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSize: 8 << 10}
	l, err := Open(options)
	require.NoError(t, err)
	expected := []string{"first", strings.Repeat("larger than a segment", 1000), "last"}
	var positions, acknowledged []Position
	for _, payload := range expected {
		position, err := l.Append(func(position Position, err error) {
			if err == nil {
				acknowledged = append(acknowledged, position)
			}
		}, []byte(payload[:2]), []byte(payload[2:]))
		require.NoError(t, err)
		positions = append(positions, position)
	}
	require.NoError(t, l.Close())
	require.Equal(t, positions, acknowledged)
	_, err = l.Append(nil, []byte("x"))
	require.ErrorIs(t, err, errcode.Closed)

	l, err = Open(options)
	require.NoError(t, err)
	defer l.Close()
	requireRecords(t, l, expected...)
	for index, position := range positions {
		payload, err := l.ReadRecord(position)
		require.NoError(t, err)
		require.Equal(t, expected[index], string(payload))
	}
	require.NoError(t, l.RemoveBefore(positions[2].Segment))
	requireRecords(t, l, "last")
	_, err = l.ReadRecord(positions[0])
	require.ErrorIs(t, err, errcode.NotFound)
	require.Equal(t, Usage{RecordBytes: HeaderSize + 4, FileBytes: HeaderSize + 4}, l.GetUsage())

	require.ErrorIs(t, l.Remove(l.getActiveSegment().Number), errcode.InvalidArgument)
	_, err = l.Append(nil)
	require.ErrorIs(t, err, errcode.InvalidArgument)
	_, err = l.Append(nil, slices.Repeat([][]byte{zeros[:]}, MaxRecordSize/len(zeros)+1)...)
	require.ErrorIs(t, err, errcode.TooLarge)
}

// TestCrashKeepsPrefix crashes before a random file operation, those of recovery included, keeping a
// random subset of the unsynced pages. Records have one size per seed, so the stale records of a
// recycled file line up with new ones.
func TestCrashKeepsPrefix(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		padding := strings.Repeat("x", random.IntN(9000))
		disk := vfs.NewCrashableMem()
		var acknowledgedEnd, removableEnd int // record indices
		for range 12 {
			var crashed *vfs.MemFS
			var countdown, durableEnd, removedEnd atomic.Int64
			countdown.Store(1 + random.Int64N(120))
			durableEnd.Store(int64(acknowledgedEnd))
			removedEnd.Store(int64(removableEnd))
			expectedEnd, expectedStart := acknowledgedEnd, removableEnd
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(seed, random.Uint64()))}
			l := openLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if countdown.Add(-1) == 0 {
					acknowledgedEnd = int(durableEnd.Load())
					crashed = disk.CrashClone(config)
					removableEnd = int(removedEnd.Load())
				}
				return nil
			})))

			payloads, err := replayAll(l)
			require.NoError(t, err, "seed %d", seed)
			next := 0
			for index, payload := range payloads {
				if index == 0 {
					_, err = fmt.Sscanf(payload, "%08d", &next)
					require.NoError(t, err)
					require.LessOrEqual(t, next, expectedStart, "seed %d", seed)
				}
				require.Equal(t, fmt.Sprintf("%08d%s", next, padding), payload, "seed %d", seed)
				next++
			}
			require.GreaterOrEqual(t, next, expectedEnd, "seed %d", seed)

			for countdown.Load() > 0 {
				var last Position
				for range 1 + random.IntN(6) {
					end := int64(next + 1)
					last, err = l.Append(func(Position, error) { durableEnd.Store(end) }, fmt.Appendf(nil, "%08d%s", next, padding))
					require.NoError(t, err)
					next++
				}
				require.NoError(t, l.Sync())
				if random.IntN(4) == 0 {
					removedEnd.Store(int64(next - 1))
					require.NoError(t, l.RemoveBefore(last.Segment))
				}
			}
			require.NoError(t, l.Close())
			disk = crashed
		}
	}
}

func TestFlippedBitIsNotTakenForTornTail(t *testing.T) {
	for offset := range int64(HeaderSize + len("second")) {
		disk := vfs.NewCrashableMem()
		l := openLog(t, disk)
		appendDurably(t, l, "first")
		position := appendDurably(t, l, "second")
		appendDurably(t, l, "third")
		flipBit(t, disk, l.getPath(l.getActiveSegment()), int64(position.Offset)+offset)
		recovered := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		payloads, err := replayAll(recovered)
		require.ErrorIs(t, err, errcode.Corrupt)
		require.Equal(t, []string{"first"}, payloads)

		var last string
		require.NoError(t, recovered.ScanSegment(position, 3, func(_ Position, prefix []byte) error {
			last = string(prefix)
			return nil
		}))
		require.Equal(t, "thi", last)
		require.NoError(t, errors.Join(l.Close(), recovered.Close()))
	}
}

func TestFlippedBitInLastRecordOfClosedLog(t *testing.T) {
	disk := vfs.NewMem()
	l := openLog(t, disk)
	appendDurably(t, l, "only")
	require.NoError(t, l.Close())
	flipBit(t, disk, l.getPath(l.getActiveSegment()), HeaderSize)
	l = openLog(t, disk)
	defer l.Close()
	_, err := replayAll(l)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestFailureIsStickyUntilResume(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		synctest.Test(t, func(t *testing.T) {
			var armed atomic.Bool
			proceed := make(chan struct{})
			disk := vfs.NewCrashableMem()
			l := openLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && armed.Swap(false) {
					<-proceed
					return syscall.EIO
				}
				return nil
			})))
			defer l.Close()
			appendDurably(t, l, "before")
			armed.Store(true)
			results := make(chan error, 2)
			for _, payload := range []string{"failing", "queued behind it"} {
				_, err := l.Append(func(_ Position, err error) { results <- err }, []byte(payload))
				require.NoError(t, err)
				synctest.Wait()
			}
			close(proceed)
			require.ErrorIs(t, <-results, syscall.EIO)
			require.ErrorIs(t, <-results, syscall.EIO)
			_, err := l.Append(nil, []byte("later"))
			require.ErrorIs(t, err, syscall.EIO)
			require.ErrorIs(t, l.Sync(), syscall.EIO)
			require.ErrorIs(t, l.Rotate(), syscall.EIO)

			require.NoError(t, l.Resume())
			appendDurably(t, l, "after")
			recovered := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			defer recovered.Close()
			requireRecords(t, recovered, "before", "after")
		})
	}
}

func TestBackpressureAndGroupCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount, appendCount atomic.Int32
		proceed := make(chan struct{})
		l, err := Open(Options{Directory: testDirectory, MaxPendingBytes: 10_000,
			FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData {
					syncCount.Add(1)
					<-proceed
				}
				return nil
			}))})
		require.NoError(t, err)
		defer l.Close()
		for range 15 {
			go func() {
				if _, err := l.Append(nil, make([]byte, 1000)); err == nil {
					appendCount.Add(1)
				}
			}()
			synctest.Wait()
		}
		require.EqualValues(t, 10, appendCount.Load())
		proceed <- struct{}{}
		synctest.Wait()
		proceed <- struct{}{}
		synctest.Wait()
		require.GreaterOrEqual(t, l.GetUsage().RecordBytes, int64(10_000), "two syncs cover ten records")
		close(proceed)
		synctest.Wait()
		require.EqualValues(t, 15, appendCount.Load())
	})
}

func TestErasureLeavesNoCopy(t *testing.T) {
	disk := vfs.NewMem()
	containsSecret := func() bool {
		names, err := disk.List(testDirectory)
		require.NoError(t, err)
		return slices.ContainsFunc(names, func(name string) bool {
			data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(testDirectory, name))
			require.NoError(t, err)
			return bytes.Contains(data, []byte("secret"))
		})
	}
	l := openLog(t, disk)
	defer l.Close()

	position := appendDurably(t, l, "left secret right")
	require.ErrorIs(t, l.Erase(position.Segment, nil), errcode.InvalidArgument)
	require.NoError(t, l.Rotate())
	require.NoError(t, l.Erase(position.Segment, []ByteRange{position.GetPayloadRange(5, 6)}))
	require.False(t, containsSecret())
	payload := make([]byte, 17)
	require.NoError(t, l.ReadAt(position, 0, payload))
	require.Equal(t, "left \x00\x00\x00\x00\x00\x00 right", string(payload))

	position = appendDurably(t, l, strings.Repeat("secret", 10_000))
	require.NoError(t, errors.Join(l.Rotate(), l.Remove(position.Segment), l.Rotate()))
	appendDurably(t, l, "short")
	require.True(t, l.getActiveSegment().Recycled)
	require.True(t, containsSecret())
	require.NoError(t, l.Rotate())
	require.False(t, containsSecret())
}

// FuzzRecovery checks that any file is recovered to a prefix on which a scan terminates.
func FuzzRecovery(f *testing.F) {
	valid := make([]byte, HeaderSize+1)
	header{length: 1, payloadChecksum: 0x527d5351}.encode(valid, 7, 0)
	f.Add(Segment{Number: 1, salt: 7}.getName(), valid)
	f.Add(Segment{Number: 1, salt: 7, Size: 500, sealed: true}.getName(), append(valid, valid...))
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		segment, ok := parseSegmentName(name)
		if !ok || segment.Number == 0 || segment.Number > 1<<62 {
			return
		}
		disk := vfs.NewMem()
		require.NoError(t, disk.MkdirAll(testDirectory, 0o700))
		file, err := disk.Create(disk.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(data, 0)
		require.NoError(t, errors.Join(err, file.Close()))
		l, err := Open(Options{FS: disk, Directory: testDirectory})
		if errors.Is(err, errcode.UnsupportedVersion) {
			return
		}
		require.NoError(t, err)
		defer l.Close()
		payloads, err := replayAll(l)
		require.Contains(t, []errcode.Code{0, errcode.Corrupt, errcode.UnsupportedVersion}, errcode.GetCode(err))
		for _, payload := range payloads {
			require.Contains(t, string(data), payload)
		}
	})
}

func FuzzParseSegmentName(f *testing.F) {
	f.Add(Segment{Number: 1, salt: 2}.getName())
	f.Add(Segment{Number: 1, Size: 3, salt: 2, sealed: true}.getName())
	f.Fuzz(func(t *testing.T, name string) {
		if segment, ok := parseSegmentName(name); ok {
			require.GreaterOrEqual(t, segment.Size, int64(0))
			require.Equal(t, segment.sealed, strings.HasSuffix(strings.TrimRight(name, "123456789"), ".sealed"))
		}
	})
}
