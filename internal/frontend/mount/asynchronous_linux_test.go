package mount_test

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The opcodes of io_submit(2) and of io_uring_enter(2).
const (
	submitReadOpcode, submitWriteOpcode, submitWriteVectorOpcode = 0, 1, 8
	ringOpenOpcode, ringReadOpcode, ringWriteOpcode              = 18, 22, 23
)

// submittedOperation is struct iocb on a little-endian machine.
type submittedOperation struct {
	_                   uint64
	_, flags            uint32
	opcode, _           uint16
	descriptor          uint32
	buffer              unsafe.Pointer
	count, offset, _, _ int64
}

// positionalCall has the signature of unix.Pread and unix.Pwrite.
type positionalCall func(descriptor int, buffer []byte, offset int64) (int, error)

func decodeResult(result int64) (int, error) {
	if result < 0 {
		return 0, unix.Errno(-result)
	}
	return int(result), nil
}

// submitOperations makes one io_submit call, and returns the result of each operation.
func submitOperations(operations ...*submittedOperation) (results []int64, err error) {
	var aioContext uintptr
	count := uintptr(len(operations))
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, count, uintptr(unsafe.Pointer(&aioContext)), 0); errno != 0 {
		return nil, errno
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) //nolint:errcheck // It fails only for an invalid context.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, count, uintptr(unsafe.Pointer(&operations[0]))); errno != 0 {
		return nil, errno
	}
	// The operations have completed in order, because the mount does not negotiate asynchronous requests.
	events := make([]struct{ _, _, result, _ int64 }, count)
	if eventCount, _, _ := unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 0, count, uintptr(unsafe.Pointer(&events[0])), 0, 0); eventCount != count {
		return nil, errors.New("io_getevents returned too few events")
	}
	for _, event := range events {
		results = append(results, event.result)
	}
	return results, nil
}

func newSubmitCall(opcode uint16) positionalCall {
	return func(descriptor int, buffer []byte, offset int64) (int, error) {
		results, err := submitOperations(&submittedOperation{opcode: opcode, descriptor: uint32(descriptor), buffer: unsafe.Pointer(&buffer[0]), count: int64(len(buffer)), offset: offset})
		if err != nil {
			return 0, err
		}
		return decodeResult(results[0])
	}
}

// ringOperation is struct io_uring_sqe.
type ringOperation struct {
	opcode, sqeFlags uint8
	_                uint16
	descriptor       int32
	offset, address  uint64
	count, flags     uint32
	_                [4]uint64
}

// runRingOperation runs operation with buffer on a new io_uring.
func runRingOperation(operation ringOperation, buffer []byte) (int, error) {
	results, err := runRingOperations(operation, buffer)
	if err != nil {
		return 0, err
	}
	return decodeResult(results[0])
}

func runRingOperations(operation ringOperation, buffers ...[]byte) (results []int64, err error) {
	return mount.RunRingEntries(*(*mount.SubmissionEntry)(unsafe.Pointer(&operation)), buffers...)
}

func newRingCall(opcode uint8) positionalCall {
	return func(descriptor int, buffer []byte, offset int64) (int, error) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		return runRingOperation(ringOperation{opcode: opcode, descriptor: int32(descriptor), offset: uint64(offset), count: uint32(len(buffer))}, buffer)
	}
}

func skipUnlessRingIsAvailable(t *testing.T) {
	if _, err := runRingOperation(ringOperation{}, make([]byte, 1)); err != nil {
		t.Skipf("io_uring is not available: %v", err)
	}
}

func TestSubmittedWrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	f := newFixture(t)
	f.runCase("AppendOfManyBuffers", testSubmittedAppendIsWhole)
	f.runCase("Batches", testSubmittedBatchesMatchLocalFile)
}

func testSubmittedAppendIsWhole(f *fixture) {
	log, _ := f.openContendedLog()
	vectors := slices.Repeat([]unix.Iovec{{Base: unsafe.StringData("abc"), Len: 3}}, 1024)
	for range 10 {
		results, err := submitOperations(&submittedOperation{opcode: submitWriteVectorOpcode, descriptor: uint32(log.Fd()), buffer: unsafe.Pointer(&vectors[0]), count: 1024})
		require.NoError(f, err)
		require.Equal(f, []int64{3072}, results)
	}
	contents := make([]byte, f.statPath(log.Name()).Size)
	_, err := f.openFile(log.Name(), os.O_RDONLY).ReadAt(contents, 0)
	require.NoError(f, err)
	require.Equal(f, 10, bytes.Count(contents, bytes.Repeat([]byte("abc"), 1024)))
}

// Equal data would hide from the mount that it had taken one operation for another.
func testSubmittedBatchesMatchLocalFile(f *fixture) {
	const unit = requestSize / 2
	type write struct {
		fileIndex, offset, size int64
		flags                   uint32
	}
	var files [2][2]*os.File
	for index, directory := range []string{f.onA(""), f.TempDir()} {
		files[index] = [2]*os.File{f.openFile(directory+"/0", os.O_WRONLY|os.O_CREATE), f.openFile(directory+"/1", os.O_WRONLY|os.O_CREATE)}
	}
	for index, batch := range [][]write{
		{{0, 0, 3, 0}, {0, 3, 3, 0}},
		{{0, 0, 3, 0}, {1, 0, 5, 0}},
		{{0, 0, 5, 0}, {1, 2, 5, 0}},
		{{0, 0, 5, unix.RWF_APPEND}, {1, 8, 5, 0}},
		{{0, 0, 3, unix.RWF_APPEND}, {0, 0, 5, unix.RWF_APPEND}, {0, 1, 1, 0}},
		{{1, 0, 1, 0}},
		{{1, 0, 5, unix.RWF_APPEND}},
	} {
		data := bytes.Repeat([]byte{'a' + byte(index)}, 5*unit)
		var operations []*submittedOperation
		for _, w := range batch {
			operations = append(operations, &submittedOperation{opcode: submitWriteOpcode, flags: w.flags, descriptor: uint32(files[0][w.fileIndex].Fd()), buffer: unsafe.Pointer(&data[0]), count: w.size * unit, offset: w.offset * unit})
		}
		results, err := submitOperations(operations...)
		require.NoError(f, err)
		for position, w := range batch {
			if len(batch) < 3 { // The mount cannot tell several appends to one file apart.
				require.Equal(f, w.size*unit, results[position], "batch %d", index)
			}
			_, err := unix.Pwritev2(int(files[1][w.fileIndex].Fd()), [][]byte{data[:max(results[position], 0)]}, w.offset*unit, int(w.flags))
			require.NoError(f, err)
		}
		for fileIndex, name := range []string{"0", "1"} {
			require.True(f, readFile(f.T, files[1][fileIndex].Name()) == readFile(f.T, f.onB(name)), "file %s after batch %d", name, index)
		}
	}
}
