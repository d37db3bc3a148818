package mount_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestMappedWriteback(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, flags := range map[string][]string{"Default": nil, "WriteBack": {"--write-back"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, flags...)
			f.runCase("NeverExtends", testWritebackNeverExtends)
			f.runCase("KeepsAppendedRecord", testWritebackKeepsAppendedRecord)
			f.runCase("KeepsOverwrite", testWritebackKeepsOverwrite)
			f.runCase("StoreRestoresOldValue", testStoreRestoresOldValue)
			f.runCase("LargeMapping", testLargeMapping)
			f.runCase("ZerosAfterTruncate", testStoreOfZerosAfterTruncate)
			f.runCase("DuringExtension", testWritebackDuringExtension)
			f.runCase("RacesWithAppends", func(f *fixture) { testWritebackRaces(f, f.onA, false) })
			f.runCase("RacesWithOwnAppends", func(f *fixture) { testWritebackRaces(f, f.onB, false) })
			f.runCase("RacesWithTruncates", func(f *fixture) { testWritebackRaces(f, f.onA, true) })
		})
	}
}

// mapOnB creates a file, and maps mappingSize bytes of it on mount B.
func (f *fixture) mapOnB(contents string, mappingSize int) (*os.File, []byte) {
	f.writeFile(f.onA("file"), contents)
	file := f.openFile(f.onB("file"), os.O_RDWR)
	return file, f.mapShared(file, mappingSize)
}

// mapReadOnlyOnB is mapOnB with PROT_READ. The descriptor still has O_RDWR.
func (f *fixture) mapReadOnlyOnB(contents string, mappingSize int) (*os.File, []byte) {
	file, mapping := f.mapOnB(contents, mappingSize)
	require.NoError(f, unix.Mprotect(mapping, unix.PROT_READ))
	return file, mapping
}

var errBus = errors.New("SIGBUS in a mapping")

// catchFault returns errBus if access ends with a fault.
func catchFault(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); isFault {
			err = errBus
		} else if cause != nil {
			panic(cause)
		}
	}()
	return access()
}

func isRefusedStore(err error) bool { return errors.Is(err, errBus) || errors.Is(err, syscall.EIO) }

func storeAndSync(mapping []byte, offset int, data string) error {
	return catchFault(func() error {
		copy(mapping[offset:], data)
		return unix.Msync(mapping, unix.MS_SYNC)
	})
}

// requireStoreOrRefusal stores data into "file", which has the contents "header,record". The store is either committed, or fails and changes nothing.
func (f *fixture) requireStoreOrRefusal(mapping []byte, offset int, data string) {
	f.Helper()
	expected := []byte("header,record")
	if err := storeAndSync(mapping, offset, data); !isRefusedStore(err) {
		require.NoError(f, err)
		copy(expected[offset:], data)
	}
	require.Equal(f, string(expected), readFile(f.T, f.onA("file")))
}

func testWritebackNeverExtends(f *fixture) {
	_, mapping := f.mapOnB(repeatByte('s', 12000), 12000)
	mapping[1], mapping[100], mapping[9000] = 'B', 'B', 'B'
	require.NoError(f, os.Truncate(f.onA("file"), 6))
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("file", "sBssss")
	require.NoError(f, os.Truncate(f.onA("file"), 12000))
	f.requireContents("file", "sBssss"+repeatByte(0, 11994))
}

func testWritebackKeepsAppendedRecord(f *fixture) {
	_, mapping := f.mapOnB("header,", 4096)
	mapping[0] = 'H'
	f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "record")
	f.statPath(f.onB("file"))
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("file", "Header,record")
}

func testWritebackKeepsOverwrite(f *fixture) {
	_, mapping := f.mapOnB("....", 4)
	a := f.openFile(f.onA("file"), os.O_WRONLY)
	for offset := int64(0); offset < 4; offset += 2 {
		mapping[offset] = 'B'
		f.writeAt(a, "A", offset+1)
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	}
	f.requireContents("file", "BABA")
}

func testStoreRestoresOldValue(f *fixture) {
	b, mapping := f.mapOnB("abc", 3)
	for _, changeByte := range []func(){
		func() { mapping[1] = 'x'; require.NoError(f, unix.Msync(mapping, unix.MS_SYNC)) },
		func() { f.writeAt(b, "x", 1) },
		func() { require.NoError(f, b.Truncate(1)); f.writeAt(b, "c", 2) },
		func() {
			require.NoError(f, unix.Fallocate(int(b.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1, 1))
		},
	} {
		require.Equal(f, "abc", string(mapping))
		changeByte()
		mapping[1] = 'b'
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
		f.requireContents("file", "abc")
	}
}

func testStoreOfZerosAfterTruncate(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	b, mapping := f.mapOnB("header,record", 13)
	for _, writer := range []*os.File{b, f.openFile(f.onA("file"), os.O_WRONLY)} {
		require.NoError(f, writer.Truncate(7))
		f.statPath(f.onB("file"))
		f.writeAt(writer, "record", 7)
		f.statPath(f.onB("file"))
		clear(mapping[7:])
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
		f.requireContents("file", "header,"+repeatByte(0, 6))
	}
}

// testWritebackDuringExtension asks for a page with a record past the kernel's size. A writeback would zero that record
// in the page, wait for the truncate, and then be sent with the new size.
func testWritebackDuringExtension(f *fixture) {
	allowLoss(f.T, lostStores)
	for round := range time.Duration(40) {
		b, mapping := f.mapOnB("header,", 7)
		f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "record")
		expected := "Header,record"
		if catchFault(func() error { mapping[0] = 'H'; return nil }) != nil {
			expected = "header,record"
		}
		var extension errgroup.Group
		extension.Go(func() error { return b.Truncate(20) })
		time.Sleep(round * 50 * time.Microsecond)
		if err := unix.Msync(mapping, unix.MS_SYNC); err != nil {
			require.ErrorIs(f, err, syscall.EIO)
			expected = "header,record"
		}
		require.NoError(f, extension.Wait())
		require.Equal(f, expected, readFile(f.T, f.onA("file"))[:len(expected)])
		require.NoError(f, os.Remove(f.onA("file")))
	}
}

// testLargeMapping reads more pages than the mount keeps copies of.
func testLargeMapping(f *fixture) {
	const size = 80 << 20
	b, mapping := f.mapOnB("....", size)
	require.NoError(f, b.Truncate(size))
	require.Equal(f, 4, strings.Count(string(mapping), "."))
	a := f.openFile(f.onA("file"), os.O_RDWR)
	mapping[0] = 'B'
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	f.writeAt(a, "A", 1<<16)
	mapping[1<<16+1] = 'B'
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	require.NoError(f, a.Truncate(1<<16+2))
	f.requireContents("file", "B..."+repeatByte(0, 1<<16-4)+"AB")
}

// testWritebackRaces updates the mapped header of a log. After a truncate it appends the same bytes again.
// Only another mount's changes may make a store fail.
func testWritebackRaces(f *fixture, getAppenderPath func(string) string, isTruncated bool) {
	const roundCount, recordCount = 30, 20
	var records string
	b := f.newRemappedFile(repeatByte(0, 8), 4096, getAppenderPath("file") != f.onB("file"))
	if b.mayRefuse {
		allowLoss(f.T, lostStores)
	}
	a := f.openFile(getAppenderPath("file"), os.O_RDWR|os.O_APPEND)
	var isDone atomic.Bool
	var counter uint64
	var workers errgroup.Group
	statFile := func() error {
		return b.useDescriptor(func(descriptor int) error { return unix.Fstat(descriptor, new(unix.Stat_t)) })
	}
	seekToEnd := func(descriptor int) error { _, err := unix.Seek(descriptor, 0, unix.SEEK_END); return err }
	for _, step := range []func() error{
		statFile, statFile,
		func() error { return b.useDescriptor(seekToEnd) },
		func() error { return b.useMapping(b.syncMapping) },
		func() error {
			return b.useMapping(func() error { counter++; binary.LittleEndian.PutUint64(b.mapping, counter); return nil })
		},
	} {
		workers.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = step()
			}
			return err
		})
	}
	stopWorkers := func() error { isDone.Store(true); return workers.Wait() }
	f.Cleanup(func() { _ = stopWorkers() })
	for range roundCount {
		if isTruncated {
			require.NoError(f, a.Truncate(8))
			records = ""
		}
		records += strings.Repeat("record\n", recordCount)
		for range recordCount {
			f.writeString(a, "record\n")
		}
		require.Equal(f, records, readFile(f.T, a.Name())[8:])
	}
	require.NoError(f, stopWorkers())
	require.NoError(f, errors.Join(b.useMapping(b.syncMapping), a.Sync()))
	if b.remapCount == 0 {
		f.requireContents("file", string(binary.LittleEndian.AppendUint64(nil, counter))+records)
	}
	header := string(binary.LittleEndian.AppendUint64(nil, counter+1))
	b.requireStoreUnderLock(f, 0, header)
	f.requireContents("file", header+records)
}

// The mount has neither a copy of the stale page nor a cached block with its contents, so it cannot tell the store from
// the other client's change. The test is not parallel, because the child processes of other tests would wait for the stopped mount.
func TestStaleStoreIntoLargeMappingIsRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	const size, regionSize, regionCount = 80 << 20, 4 << 20, 500
	cluster := startCluster(t)
	rootA := startMount(t, cluster).path
	require.NoError(t, os.WriteFile(cluster.ConfigPath(), []byte("cache_bytes = 4096\n"+readFile(t, cluster.ConfigPath())), 0o600))
	for name, flags := range map[string][]string{"Default": nil, "WriteBack": {"--write-back"}} {
		holder := startMount(t, cluster, flags...)
		(&fixture{T: t, cluster: cluster, rootA: rootA, rootB: holder.path}).runCase(name, func(f *fixture) {
			b, mapping := f.mapOnB("....", size)
			sparse := f.openFile(f.onB("sparse"), os.O_RDWR|os.O_CREATE)
			require.NoError(f, errors.Join(b.Truncate(size), b.Sync(), unix.Mlock(mapping[:1])))
			loadPages := func() {
				require.NoError(f, unix.Flock(int(b.Fd()), unix.LOCK_UN)) // This drops the pages of an earlier attempt.
				require.Equal(f, 4, bytes.Count(mapping, []byte(".")))
				for index := range int64(regionCount) { // These evict the mapped file from the caches of blocks and of block maps.
					f.writeAt(sparse, "x", index*regionSize)
				}
				require.NoError(f, sparse.Sync())
			}
			f.changeWhileStopped(holder, mapping, loadPages, func() {
				f.overwriteOnA("A")
				mapping[1] = 'B'
			})
			require.ErrorIs(f, unix.Msync(mapping, unix.MS_SYNC), syscall.EIO)
			require.NoError(f, os.Truncate(f.onA("file"), 4))
			f.requireContents("file", "A...")
		})
	}
}
