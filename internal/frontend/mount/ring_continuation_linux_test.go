package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestShortRingCalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessRingIsAvailable(t)
	skipUnlessMountsMayTrace(t)
	f := newFixture(t)
	for name, test := range map[string]func(*fixture){
		"ReadsPastEnd":         testRingReadsPastEnd,
		"BatchPastEnd":         testRingBatchPastEnd,
		"SynchronousRereads":   testSynchronousRereadsAreServed,
		"RestAfterAppend":      testRingReadsRestAfterAppend,
		"LargeWrite":           testRingWriteKeepsOrderOfParts,
		"ReadAtStaleEndOfFile": testAsynchronousReadAtStaleSize,
	} {
		f.runCase(name, func(f *fixture) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			test(f)
		})
	}
}

func TestShortRingReadsHaveOneGeneration(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessRingIsAvailable(t)
	require.Zero(t, countWrongRingReads(newFixture(t)))
}

// countWrongRingReads reads in batches while mount B truncates and extends the file. Each generation has one byte value.
func countWrongRingReads(f *fixture) (wrongCount int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const shortSize, bufferSize, batchSize, roundCount = 1000, 16384, 8, 100
	f.writeFile(f.onB("file"), repeatByte(0, bufferSize))
	file := f.openFile(f.onB("file"), os.O_WRONLY)
	reader := f.openFile(f.onA("file"), os.O_RDONLY|f.getRingOpenFlags())
	operation := ringOperation{opcode: ringReadOpcode, descriptor: int32(reader.Fd()), count: bufferSize}
	var isFinished atomic.Bool
	var writer errgroup.Group
	defer func() { require.NoError(f, writer.Wait()) }()
	writer.Go(func() (err error) {
		defer isFinished.Store(true)
		for value := byte(1); value <= roundCount && err == nil; value++ {
			if err = file.Truncate(shortSize); err == nil {
				_, err = file.WriteAt([]byte(repeatByte(value, bufferSize)), 0)
			}
		}
		return err
	})
	for !isFinished.Load() {
		const unreadValue = "\xff"
		buffers := slices.Collect(slices.Chunk(bytes.Repeat([]byte(unreadValue), batchSize*bufferSize), bufferSize))
		require.NoError(f, reopenFile(reader))
		results, err := runRingOperations(operation, buffers...)
		require.NoError(f, err)
		wrongCount += len(slices.DeleteFunc(results, func(result int64) bool {
			return result == shortSize || result == bufferSize || result == -int64(unix.ESTALE)
		}))
		for _, buffer := range buffers {
			if next := buffer[shortSize]; next != buffer[0] && next != unreadValue[0] {
				wrongCount++
			}
		}
	}
	return wrongCount
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func testRingReadsPastEnd(f *fixture) {
	sizes := []int{10, 4096, 100_000, requestSize - 16, requestSize, requestSize + 10, 2 * requestSize, 5*requestSize/2 + 1}
	openFlags := []int{0, unix.O_DIRECT, unix.O_NONBLOCK}
	if testing.Short() { // An emulated kernel transfers only a few MB/s.
		sizes, openFlags = []int{10, 4096, requestSize}, []int{unix.O_DIRECT}
	}
	if f.getRingOpenFlags() != 0 {
		openFlags = []int{unix.O_DIRECT}
	}
	for _, size := range sizes {
		f.writeFile(f.onB(fmt.Sprint(size)), string(newRandomBytes(size)))
	}
	output, err := exec.Command(devclustertest.GetExecutable(f.T), "--config", f.cluster.ConfigPath(), "snapshot", "create", "ring").CombinedOutput()
	require.NoError(f, err, "%s", output)
	advancesDirectOffset := advancesRingOffset(f, unix.O_DIRECT)
	const forceWorkerFlag = 16 // IOSQE_ASYNC
	for _, directory := range []string{f.onA(""), filepath.Join(f.rootA, ".snapshots/ring", f.directory)} {
		for _, flags := range openFlags {
			for _, size := range sizes {
				file := f.openFile(filepath.Join(directory, fmt.Sprint(size)), flags)
				contents := newRandomBytes(size)
				for _, bufferSize := range []int{size + 1, 2 * size, size + 3*requestSize} {
					for _, read := range []struct{ misalignment, offset, sqeFlags int }{{0, 0, 0}, {0, 0, forceWorkerFlag}, {16, 0, 0}, {0, 5, 0}} {
						buffer := make([]byte, read.misalignment+bufferSize)[read.misalignment:]
						description := fmt.Sprintf("%d bytes of %s/%d with flags %#x and %+v", bufferSize, directory, size, flags, read)
						byteCount, err := runRingOperation(ringOperation{opcode: ringReadOpcode, sqeFlags: uint8(read.sqeFlags), descriptor: int32(file.Fd()), offset: uint64(read.offset), count: uint32(bufferSize)}, buffer)
						require.NoError(f, err, description)
						require.Equal(f, size-read.offset, byteCount, description)
						require.True(f, bytes.Equal(contents[read.offset:], buffer[:byteCount]), description)
						if flags == unix.O_DIRECT && !advancesDirectOffset {
							_, err = newRingCall(ringReadOpcode)(int(file.Fd()), buffer[:1], 0)
							require.ErrorIs(f, err, unix.ESTALE, description)
							f.requireWholeCall(unix.Pread, file, buffer[:1], 0)
							require.NoError(f, reopenFile(file))
						}
					}
				}
			}
		}
	}
}

// The second read arrives before the continuation of the first. If both are large, the two requests are equal.
func testRingBatchPastEnd(f *fixture) {
	const size = 4096
	f.writeFile(f.onB("file"), repeatByte('a', size))
	readTwice := func(bufferSize uint32) []int64 {
		operation := ringOperation{opcode: ringReadOpcode, descriptor: int32(f.openFile(f.onA("file"), os.O_RDONLY).Fd()), count: bufferSize}
		results, err := runRingOperations(operation, make([]byte, bufferSize), make([]byte, bufferSize))
		require.NoError(f, err)
		return results
	}
	expected := []int64{size, size}
	if f.getRingOpenFlags() != 0 {
		expected = []int64{-int64(unix.ESTALE), -int64(unix.ESTALE)}
	}
	require.Equal(f, expected, readTwice(4*size))
	require.Equal(f, expected, readTwice(2*requestSize))
}

// The second read of each pair has the offset and size of a continuation.
func testSynchronousRereadsAreServed(f *fixture) {
	for _, size := range []int{10, requestSize} {
		f.writeFile(f.onB("file"), repeatByte('a', size))
		descriptor := int(f.openFile(f.onA("file"), os.O_RDONLY).Fd())
		for _, read := range []positionalCall{unix.Pread, newSubmitCall(submitReadOpcode)} {
			for _, bufferSize := range []int{2 * size, size} {
				byteCount, err := read(descriptor, make([]byte, bufferSize), 0)
				require.NoError(f, err)
				require.Equal(f, size, byteCount)
			}
		}
	}
}

// Each read has the offset and size of a continuation of the previous one.
func testRingReadsRestAfterAppend(f *fixture) {
	const record, recordCount = "record", 40
	a, _ := f.openOnBothMounts("log")
	buffer, openFlags, reader := make([]byte, 4096), f.getRingOpenFlags(), a
	for index := range recordCount {
		f.writeString(a, record)
		if openFlags != 0 { // A short count ends the untraced calls of such a descriptor.
			reader = f.openFile(a.Name(), openFlags)
		}
		offset := index * len(record)
		byteCount, err := newRingCall(ringReadOpcode)(int(reader.Fd()), buffer[offset:], int64(offset))
		require.NoError(f, err)
		require.Equal(f, record, string(buffer[offset:][:byteCount]))
	}
}

func testRingWriteKeepsOrderOfParts(f *fixture) {
	data := newRandomBytes(7 * requestSize / 2)[1:]
	for _, flags := range slices.Compact([]int{f.getRingOpenFlags(), unix.O_DIRECT}) {
		byteCount, err := newRingCall(ringWriteOpcode)(int(f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flags).Fd()), data, 0)
		require.NoError(f, err)
		require.Equal(f, len(data), byteCount)
		f.requireContents("file", string(data))
	}
}

// The result depends on the kernel's version.
func testAsynchronousReadAtStaleSize(f *fixture) {
	a, b := f.openOnBothMounts("file")
	ringRead := newRingCall(ringReadOpcode)
	if f.getRingOpenFlags() != 0 {
		ringRead = addDirectFlag(ringRead)
	}
	for offset, read := range []positionalCall{ringRead, newSubmitCall(submitReadOpcode)} {
		f.writeString(b, "b")
		buffer := make([]byte, 1)
		if byteCount, err := read(int(a.Fd()), buffer, int64(offset)); !errors.Is(err, unix.ESTALE) {
			require.NoError(f, err)
			require.Contains(f, []string{"", "b"}, string(buffer[:byteCount]), "the kernel can answer from its last seen size")
		}
		require.NoError(f, reopenFile(a))
		f.requireWholeCall(read, a, make([]byte, 1), int64(offset))
	}
}
