package logarchive

import (
	"bytes"
	"encoding/binary"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// A run has 10 entries, and fills a segment.
const runBytes = 1000

func newTestArchive(t *testing.T, fs vfs.FS) *Archive {
	a := New(segmentlog.Options{FS: fs, Directory: "archive", SegmentSize: runBytes})
	t.Cleanup(func() { require.NoError(t, a.Close()) })
	return a
}

func makeRunData(group uint32, after uint64) []byte {
	return bytes.Repeat([]byte{byte(group), byte(after)}, runBytes/2)
}

func appendRuns(a *Archive, group uint32, after, last uint64) error {
	return a.Write(func(writer Writer) (err error) {
		for ; after < last && err == nil; after += 10 {
			err = writer.AppendRun(Range{group, after, after + 10}, makeRunData(group, after))
		}
		return err
	})
}

// requireRange checks that exactly the entries (after, last] of group are archived.
func requireRange(t *testing.T, a *Archive, group uint32, after, last uint64) {
	t.Helper()
	for index := range uint64(100) {
		data, remainingBytes, err := a.ReadRun(group, index)
		if index = max(index, after); index >= last {
			require.ErrorIs(t, err, errcode.NotFound, "index %d", index)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, makeRunData(group, index/10*10), data)
		require.EqualValues(t, (last/10-index/10)*runBytes, remainingBytes)
	}
}

func TestRunsAndGapsSurviveCrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	a := newTestArchive(t, fs)
	for _, entries := range []Range{{1, 0, 20}, {2, 0, 20}, {1, 20, 50}, {2, 30, 60}} {
		require.NoError(t, appendRuns(a, entries.Group, entries.After, entries.Last))
	}
	for _, a := range []*Archive{a, newTestArchive(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
		requireRange(t, a, 1, 0, 50)
		requireRange(t, a, 2, 30, 60)
	}
}

func TestTrimAppliesEachLimit(t *testing.T) {
	for name, test := range map[string]struct {
		setLimit      func(*Limits)
		expectedAfter uint64
	}{
		"none":         {func(*Limits) {}, 0},
		"released":     {func(l *Limits) { l.ReleasedIndices = map[uint32]uint64{1: 25} }, 20},
		"all released": {func(l *Limits) { l.ReleasedIndices = map[uint32]uint64{1: 50} }, 50},
		"age":          {func(l *Limits) { l.MaxAge = 2 * time.Hour }, 30},
		"all expired":  {func(l *Limits) { l.MaxAge = time.Hour }, 50},
		"size":         {func(l *Limits) { l.MaxBytes = 3 * runBytes / 2 }, 40},
		"disk space":   {func(l *Limits) { l.FreeBytes = -1 }, 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				a := newTestArchive(t, fs)
				require.NoError(t, appendRuns(a, 1, 0, 30))
				time.Sleep(time.Hour)
				a = newTestArchive(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				require.NoError(t, appendRuns(a, 1, 30, 50))
				time.Sleep(time.Hour)
				limits := Limits{MaxAge: 3 * time.Hour, MaxBytes: 1 << 20}
				test.setLimit(&limits)
				byteCount, err := a.Trim(limits)
				require.NoError(t, err)
				requireRange(t, a, 1, test.expectedAfter, 50)
				require.EqualValues(t, int(50-test.expectedAfter)/10*(segmentlog.HeaderSize+headerSize+runBytes), byteCount)
				require.Equal(t, byteCount, a.log.GetUsage().RecordBytes)
			})
		})
	}
}

func TestFailedWriteDeletesArchive(t *testing.T) {
	fs := vfs.NewMem()
	fault := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})}
	a := newTestArchive(t, errorfs.Wrap(fs, fault))
	require.NoError(t, appendRuns(a, 1, 0, 30))
	fault.On()
	require.ErrorIs(t, appendRuns(a, 1, 30, 40), syscall.ENOSPC)
	_, err := fs.Stat("archive")
	require.Error(t, err)
	fault.Off()
	require.NoError(t, appendRuns(a, 1, 40, 60))
	requireRange(t, a, 1, 40, 60)
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add([]byte("the header of a run, and then its data"))
	f.Fuzz(func(t *testing.T, record []byte) {
		h, err := decodeHeader(record)
		if err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
			return
		}
		encoded, err := binary.Append(nil, binary.LittleEndian, h)
		require.NoError(t, err)
		require.Equal(t, record[:headerSize], encoded)
	})
}
