package segmentlog

import (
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

// pageCacheFS behaves like Linux after a failed sync: the written bytes stay readable but count as
// clean, so no later sync writes them. The embedded FS is the page cache. It serves one file.
type pageCacheFS struct {
	vfs.FS
	failsSyncs bool
	dirty      []ByteRange
	durable    [64 << 10]byte
}

func (f *pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return pageCacheFile{file, f}, err
}

type pageCacheFile struct {
	vfs.File
	cache *pageCacheFS
}

func (f pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.dirty = append(f.cache.dirty, ByteRange{offset, int64(len(data))})
	return f.File.WriteAt(data, offset)
}

func (f pageCacheFile) SyncData() error {
	dirty := f.cache.dirty
	if f.cache.dirty = nil; f.cache.failsSyncs {
		return syscall.EIO
	}
	for _, r := range dirty {
		if _, err := f.ReadAt(f.cache.durable[r.Offset:][:r.Length], r.Offset); err != nil {
			return err
		}
	}
	return nil
}

// A server exits after a failed sync, and its successor finds the record intact in the page cache.
func TestTrapRecoveredRecordIsDurableAfterFailedSync(t *testing.T) {
	fileSystem := &pageCacheFS{FS: vfs.NewMem()}
	l := openLog(t, fileSystem)
	appendDurably(t, l, "synced")
	fileSystem.failsSyncs = true
	_, err := l.Append(nil, []byte("only cached"))
	require.NoError(t, err)
	require.ErrorIs(t, l.Close(), syscall.EIO)

	fileSystem.failsSyncs = false
	l = openLog(t, fileSystem)
	defer l.Close()
	requireRecords(t, l, "synced", "only cached")
	require.True(t, strings.Contains(string(fileSystem.durable[:]), "only cached"), "the recovered record is not on the disk")
}

// If a crash restored the active name of a segment, an erased record would start its torn tail.
func TestTrapErasureWaitsUntilSealIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var delaysDirectorySync atomic.Bool
		l := openLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && op.Path == testDirectory && delaysDirectorySync.Swap(false) {
				time.Sleep(time.Second)
			}
			return nil
		})))
		defer l.Close()
		erased := appendDurably(t, l, "live, erased")
		delaysDirectorySync.Store(true)
		go func() { _ = l.Rotate() }()
		synctest.Wait()
		require.NoError(t, l.Erase(erased.Segment, []ByteRange{erased.GetPayloadRange(len("live, "), len("erased"))}))

		recovered := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		defer recovered.Close()
		live := make([]byte, len("live"))
		require.NoError(t, recovered.ReadAt(erased, 0, live))
		require.Equal(t, "live", string(live))
	})
}
