package segmentlog

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestRemovedSegmentBecomesErasedReserveFileAndSurvivesCrash(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := Options{FS: disk, Directory: "log", SegmentSize: 64 << 10}
	log, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	require.ErrorIs(t, log.UseReserveFile(1), syscall.ENOSPC)
	position, err := log.Append(nil, bytes.Repeat([]byte("secret"), 10_000))
	require.NoError(t, err)
	require.NoError(t, log.Rotate())
	require.NoError(t, log.RemoveIntoReserve(1, position.Segment))

	options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	file, err := options.FS.Open(log.getReservePath(log.reserveFiles[0]))
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, make([]byte, log.GetUsage().ReserveFileBytes), contents)

	reopened, err := Open(options)
	require.NoError(t, err)
	defer reopened.Close()
	require.ErrorIs(t, reopened.UseReserveFile(64<<10), syscall.ENOSPC)
	require.NoError(t, reopened.UseReserveFile(100))
	position, err = reopened.Append(nil, []byte("record"))
	require.NoError(t, err)
	require.NoError(t, reopened.Sync())
	payload, err := reopened.ReadRecord(position)
	require.NoError(t, err)
	require.Equal(t, "record", string(payload))
	require.Zero(t, reopened.GetUsage().ReserveFileBytes)
}

func TestRenameTriesOtherNamesOnFullDisk(t *testing.T) {
	disk, renameCount := vfs.NewCrashableMem(), 0
	options := Options{Directory: "log", SegmentSize: 64 << 10, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			if renameCount++; renameCount%3 != 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	}))}
	log, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, log.ResizeReserveFiles(64<<10))
	require.NoError(t, log.UseReserveFile(100))
	position, err := log.Append(nil, []byte("record"))
	require.NoError(t, err)
	require.NoError(t, log.Close())

	log, err = Open(options)
	require.NoError(t, err)
	defer log.Close()
	payload, err := log.ReadRecord(position)
	require.NoError(t, err)
	require.Equal(t, "record", string(payload))
}

func FuzzParseReserveName(f *testing.F) {
	f.Add(reserveFile{id: 1, allocatedSize: pageSize}.getName())
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, ok := parseReserveName(name); ok {
			require.Positive(t, parsed.allocatedSize)
			_, isSegment := parseSegmentName(name)
			require.False(t, isSegment)
		}
	})
}
