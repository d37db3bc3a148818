package mount_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestData(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runCase("CutDataDoesNotReturn", testCutDataDoesNotReturn)
	f.runCase("HandleModeIsNotPathAccess", testHandleModeIsNotPathAccess)
	f.runCase("OpenTruncates", testOpenTruncates)
	f.runCase("AlternatingAppends", testAlternatingAppends)
	f.runCase("ConcurrentAppends", testConcurrentAppends)
	f.runCase("LargestAtomicAppend", testLargestAtomicAppend)
	f.runCase("AppendFlagFollowsFcntl", testAppendFlagFollowsFcntl)
	f.runCase("CopyTruncate", testCopyTruncate)
	f.runCase("SizeIsNeverStale", testSizeIsNeverStale)
	f.runCase("GapReadsZeros", testGapReadsZeros)
	f.runCase("SharedMapping", testSharedMapping)
	f.runCase("ExecuteBinary", testExecuteBinary)
	f.runCase("DuplicateDescriptors", testDuplicateDescriptors)
	f.runCase("LargeWriteAndCopy", testLargeWriteAndCopy)
	f.runCase("FileSizeLimit", testFileSizeLimit)
	f.runCase("RandomOperationsMatchModel", testRandomOperationsMatchModel)
}

func testCutDataDoesNotReturn(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE)
	f.writeString(file, repeatByte('a', 10000))
	require.NoError(f, file.Truncate(5000))
	f.writeAt(file, "b", 9000)
	f.requireContents("file", repeatByte('a', 5000)+repeatByte(0, 4000)+"b")

	require.NoError(f, os.Truncate(f.onB("file"), 4999))
	require.NoError(f, file.Truncate(10000))
	f.requireContents("file", repeatByte('a', 4999)+repeatByte(0, 5001))
}

func testHandleModeIsNotPathAccess(f *fixture) {
	f.writeFile(f.onA("file"), "contents")
	require.ErrorIs(f, f.openFile(f.onA("file"), os.O_RDONLY).Truncate(1), syscall.EINVAL)
	require.NoError(f, os.Truncate(f.onA("file"), 3))
	f.requireContents("file", "con")
}

func testOpenTruncates(f *fixture) {
	for _, path := range []string{f.onA("file"), f.onB("file")} {
		f.writeFile(f.onA("file"), repeatByte('a', 2<<20))
		f.writeString(f.openFile(path, os.O_WRONLY|os.O_TRUNC), repeatByte('b', 100))
		f.requireContents("file", repeatByte('b', 100))
	}
}

func testAlternatingAppends(f *fixture) {
	var expected strings.Builder
	for index := range 20 {
		file := f.openFile([]string{f.onA("log"), f.onB("log")}[index%2], os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		_, err := fmt.Fprintf(io.MultiWriter(file, &expected), "record %d\n", index)
		require.NoError(f, err)
		require.NoError(f, file.Close())
	}
	f.requireContents("log", expected.String())
}

func formatRecord(writer, index int) string {
	return fmt.Sprintf("%d %d %s\n", writer, index, repeatByte(byte('a'+writer), 50+index*97%5000))
}

// requireRecords checks that the log has each record of each writer whole, once and in order.
func (f *fixture) requireRecords(recordCounts []int) {
	const name = "log"
	log, nextIndex := readFile(f.T, f.onA(name)), make([]int, len(recordCounts))
	for line := range strings.Lines(log) {
		writer := int(line[0] - '0')
		require.Less(f, writer, len(recordCounts), "line %.40q", line)
		require.Equal(f, formatRecord(writer, nextIndex[writer]), line)
		nextIndex[writer]++
	}
	require.Equal(f, recordCounts, nextIndex)
	f.requireContents(name, log)
}

func testConcurrentAppends(f *fixture) {
	recordCounts := make([]int, 8)
	var writers errgroup.Group
	var files []*os.File
	for writer := range recordCounts {
		root := startMount(f.T, f.cluster).path
		file := f.openFile(root+"/"+f.directory+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		recordCounts[writer] = 25
		files = append(files, file)
	}
	for writer, file := range files {
		writers.Go(func() error {
			for index := range recordCounts[writer] {
				if _, err := file.WriteString(formatRecord(writer, index)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(f, writers.Wait())
	f.requireRecords(recordCounts)
}

// testLargestAtomicAppend uses the size that fits 256 pages at any alignment of the buffer.
func testLargestAtomicAppend(f *fixture) {
	const recordSize, recordsPerWriter = 1<<20 - 4095, 4
	var writers errgroup.Group
	for letter, path := range map[byte]string{'a': f.onA("log"), 'b': f.onB("log")} {
		file := f.openFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		record := []byte(repeatByte(letter, 4095+recordSize))[4095:]
		writers.Go(func() (err error) {
			for index := 0; index < recordsPerWriter && err == nil; index++ {
				_, err = file.Write(record)
			}
			return err
		})
	}
	require.NoError(f, writers.Wait())
	log := readFile(f.T, f.onA("log"))
	require.Equal(f, 2*recordsPerWriter*recordSize, len(log))
	for ; log != ""; log = log[recordSize:] {
		require.Equal(f, recordSize, strings.Count(log[:recordSize], log[:1]))
	}
}

func testAppendFlagFollowsFcntl(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	f.writeFile(f.onB("file"), "from B,")
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_APPEND)
	require.NoError(f, err)
	f.writeString(file, "appended")
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
	require.NoError(f, err)
	f.writeAt(file, "F", 0)
	f.requireContents("file", "From B,appended")
}

func testCopyTruncate(f *fixture) {
	for flag, gap := range map[int]string{os.O_APPEND: "", 0: repeatByte(0, 5000)} {
		file := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flag)
		f.writeString(file, repeatByte('a', 5000))
		require.NoError(f, os.Truncate(f.onB("log"), 0))
		f.runAfterForeignChange(file, func() error { _, err := file.WriteString(repeatByte('b', 10)); return err })
		f.requireContents("log", gap+repeatByte('b', 10))
	}
}

func testSizeIsNeverStale(f *fixture) {
	writer := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower, seeker := f.openFile(f.onB("log"), os.O_RDONLY), f.openFile(f.onB("log"), os.O_RDONLY)
	var followedSize int64
	// Each probe is the first call on mount B after an append.
	probes := []func() (int64, error){
		func() (int64, error) { return f.statPath(f.onB("log")).Size, nil },
		func() (int64, error) {
			var stat unix.Stat_t
			err := unix.Fstat(int(follower.Fd()), &stat)
			return stat.Size, err
		},
		func() (int64, error) { return seeker.Seek(0, io.SeekEnd) },
		func() (int64, error) {
			data, err := io.ReadAll(follower)
			followedSize += int64(len(data))
			return followedSize, err
		},
	}
	for index := range 3 * len(probes) {
		f.writeString(writer, repeatByte('a', 1024))
		size, err := probes[index%len(probes)]()
		require.NoError(f, err)
		require.EqualValues(f, (index+1)*1024, size, "probe %d", index%len(probes))
	}
}

func testGapReadsZeros(f *fixture) {
	f.writeFile(f.onA("other"), repeatByte('x', 200000))
	f.requireContents("other", repeatByte('x', 200000))
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	f.writeString(file, repeatByte('b', 10))
	f.writeAt(file, "c", 100000)
	f.requireContents("file", repeatByte('b', 10)+repeatByte(0, 99990)+"c")
}

func testSharedMapping(f *fixture) {
	for _, flag := range []int{0, os.O_APPEND} {
		file := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE|os.O_TRUNC|flag)
		require.NoError(f, file.Truncate(1024))
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1024, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if errors.Is(err, unix.ENODEV) {
			f.Skip("MAP_SHARED with direct I/O needs Linux 6.6")
		}
		require.NoError(f, err)
		copy(mapping[100:], "mapped")
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
		expected := repeatByte(0, 100) + "mapped" + repeatByte(0, 918)
		require.Equal(f, expected, readFile(f.T, f.onB("file")))
		require.NoError(f, unix.Munmap(mapping))
		require.NoError(f, file.Close())
		f.requireContents("file", expected)
	}
}

func testExecuteBinary(f *fixture) {
	for _, program := range []string{"true", "false"} {
		source, err := exec.LookPath(program)
		require.NoError(f, err)
		// Multi-call binaries select the program by argument 0.
		require.NoError(f, os.WriteFile(f.onA("program"), []byte(readFile(f.T, source)), 0o755))
		command := &exec.Cmd{Path: f.onB("program"), Args: []string{program}}
		require.NoError(f, command.Start())
		require.Equal(f, program == "true", command.Wait() == nil)
	}
	require.NoError(f, unix.Access(f.onB("program"), unix.X_OK))
	require.NoError(f, os.Chmod(f.onA("program"), 0o644))
	require.ErrorIs(f, unix.Access(f.onB("program"), unix.X_OK), syscall.EACCES)
}

func testDuplicateDescriptors(f *fixture) {
	original := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	descriptor, err := unix.Dup(int(original.Fd()))
	require.NoError(f, err)
	duplicate := os.NewFile(uintptr(descriptor), "duplicate")
	f.writeString(duplicate, "first,")
	require.NoError(f, duplicate.Close())
	f.writeString(original, "second")
	require.NoError(f, original.Sync())
	f.requireContents("file", "first,second")
}

func testLargeWriteAndCopy(f *fixture) {
	data := make([]byte, 5<<20+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	f.writeFile(f.onA("source"), "head")
	f.writeString(f.openFile(f.onB("source"), os.O_WRONLY|os.O_APPEND), string(data))
	// io.Copy uses copy_file_range(2).
	_, err := io.Copy(f.openFile(f.onA("copy"), os.O_WRONLY|os.O_CREATE), f.openFile(f.onA("source"), os.O_RDONLY))
	require.NoError(f, err)
	f.requireContents("copy", "head"+string(data))
}

func testFileSizeLimit(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE)
	f.writeAt(file, "x", 1<<50)
	_, err := file.WriteAt([]byte("x"), 1<<61)
	require.ErrorIs(f, err, syscall.EFBIG)
	require.ErrorIs(f, file.Truncate(1<<61), syscall.EFBIG)
	require.EqualValues(f, 1<<50+1, f.statPath(f.onB("file")).Size)
}

func testRandomOperationsMatchModel(f *fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	var files, logs [2]*os.File
	for index, path := range []string{f.onA("file"), f.onB("file")} {
		files[index], logs[index] = f.openFile(path, os.O_RDWR|os.O_CREATE), f.openFile(path, os.O_WRONLY|os.O_APPEND)
	}
	var model []byte
	extendModel := func(size int) { model = append(model, make([]byte, max(0, size-len(model)))...) }
	for step := range 200 {
		offset := max(0, random.IntN(4)*4096+random.IntN(5)-2)
		data := repeatByte(byte(1+step), []int{1, 2, 4095, 4096, 4097, 9000}[random.IntN(6)])
		switch mount := random.IntN(2); random.IntN(3) {
		case 0:
			if !f.isApplied(files[mount], writeWithFlags(files[mount], data, int64(offset), 0)) {
				f.writeAt(files[mount], data, int64(offset))
			}
			extendModel(offset + len(data))
			copy(model[offset:], data)
		case 1:
			if !f.isApplied(logs[mount], writeWithFlags(logs[mount], data, 0, 0)) {
				f.writeString(logs[mount], data)
			}
			model = append(model, data...)
		case 2:
			require.NoError(f, files[mount].Truncate(int64(offset)))
			extendModel(offset)
			model = model[:offset]
		}
		buffer := make([]byte, len(model)+1)
		file := files[random.IntN(2)]
		byteCount, err := file.ReadAt(buffer, 0)
		if !errors.Is(err, io.EOF) && !f.isApplied(file, err) {
			byteCount, err = file.ReadAt(buffer, 0)
		}
		require.ErrorIs(f, err, io.EOF)
		require.True(f, string(model) == string(buffer[:byteCount]), "step %d", step)
	}
	f.requireContents("file", string(model))
}
