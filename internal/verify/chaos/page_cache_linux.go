package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
)

// This file has the calls of a mountClient that use the page cache. A read through it is not atomic, so
// such reads go to files in which the byte at an offset never changes: the log and the pattern file.

// logTailSize is how much of the log's end a client reads.
const logTailSize = format.BlockSize + 1000

// fallbackReadSize is the size of the read that follows a refused sendfile. It fits one request, so it is atomic.
const fallbackReadSize = 512 << 10

// readLog reads the end of the log that the SDK's clients append to.
func (c *mountClient) readLog(name string) {
	size, err := c.getSize(name, "fstat")
	if err != nil || size == 0 {
		return
	}
	offset := max(0, size-logTailSize)
	if c.random.IntN(2) == 0 {
		c.sendFile(name, offset)
		return
	}
	operation := history.Operation{File: name, Kind: history.Read, Method: "mmap load", Offset: offset, Length: size - offset}
	_ = c.recordFrontEndCall(operation, func(operation *history.Operation) error {
		return c.accessMapping(name, size, unix.PROT_READ, func(mapping []byte) error {
			operation.Data = bytes.Clone(mapping[offset:])
			return nil
		})
	})
}

// callPatternFile copies the pattern file, while one client per round extends and shortens it.
func (c *mountClient) callPatternFile(name string) {
	isOwner := c.isMutator() && c.round%int64(c.options.ProcessCount) == int64(c.options.ProcessIndex)
	for range 2 * edgeCallsPerBurst {
		if !isOwner {
			c.sleepRaceOffset()
			c.sendFile(name, 0)
		} else if c.resizePatternFile(name) != nil {
			return
		}
	}
}

func (c *mountClient) resizePatternFile(name string) error {
	size, err := c.getSize(name, "fstat")
	if err != nil {
		return err
	}
	if length := c.getEdgePosition(); length < size {
		return c.truncateFile(name, length)
	}
	data := make([]byte, 1+c.random.IntN(format.BlockSize))
	for index := range data {
		data[index] = byte(1 + (size+int64(index))%251)
	}
	return c.writeFile(history.Operation{File: name, Kind: history.Write, Method: "pwrite", Offset: size, Data: data}, 0, 0)
}

// sendFile opens a file and copies it from offset to its end. It records two overlapping reads: one of the
// bytes that it got, and one that found no byte after them.
func (c *mountClient) sendFile(name string, offset int64) {
	operation := history.Operation{File: name, Kind: history.Read, Method: "sendfile", Offset: offset}
	_ = c.recordFrontEndCall(history.Operation{File: name, Kind: history.Read, Method: "sendfile EOF", Length: 1}, func(end *history.Operation) error {
		return c.recordFrontEndCall(operation, func(operation *history.Operation) (err error) {
			operation.Data, err = c.copyToMemory(name, offset)
			operation.Length = int64(len(operation.Data))
			end.Offset = offset + operation.Length
			return err
		})
	})
}

func (c *mountClient) copyToMemory(name string, offset int64) ([]byte, error) {
	source, err := c.openFile(name, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(source)
	target, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	targetFile := os.NewFile(uintptr(target), "copy")
	defer targetFile.Close()
	for startOffset := offset; ; {
		switch byteCount, err := unix.Sendfile(target, source, &offset, 1<<20); {
		case errors.Is(err, unix.EINVAL) && offset == startOffset: // Programs fall back to read only before the first byte.
			fallback := history.Operation{File: name, Kind: history.Read, Method: "sendfile fallback", Offset: offset, Length: fallbackReadSize}
			_ = c.recordFrontEndCall(fallback, func(operation *history.Operation) error { return c.readIntoOperation(source, operation) })
			return nil, fmt.Errorf("%w: %w", history.ErrRefused, err)
		case err != nil:
			return nil, err
		case byteCount == 0:
			return io.ReadAll(io.NewSectionReader(targetFile, 0, offset))
		}
	}
}

// storeByte stores through a mapping. A larger store would not be atomic.
func (c *mountClient) storeByte(name string, offset int64) {
	operation := history.Operation{File: name, Kind: history.Store, Method: "mmap store", Offset: offset, Data: c.newPayload(1)[:1]}
	_ = c.recordFrontEndCall(operation, func(*history.Operation) error {
		var syncError error
		err := c.accessMapping(name, offset+1, unix.PROT_READ|unix.PROT_WRITE, func(mapping []byte) error {
			mapping[offset] = operation.Data[0]
			c.sleepRaceOffset()
			syncError = unix.Msync(mapping, unix.MS_SYNC)
			return syncError
		})
		if syncError != nil {
			c.closeFiles() // Linux reports a failed writeback at the next fsync of each descriptor that was open.
		}
		// The page was past the end of the file, or another client changed the same byte.
		if errors.Is(err, errBus) || errors.Is(syncError, unix.EIO) {
			return fmt.Errorf("%w: %w", history.ErrRefused, err)
		}
		return err
	})
}

var errBus = errors.New("SIGBUS in a mapping")

// accessMapping opens a file, which refreshes the page cache, and calls access with its first size bytes.
func (c *mountClient) accessMapping(name string, size int64, protection int, access func(mapping []byte) error) (err error) {
	descriptor, err := c.openFile(name, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	mapping, err := unix.Mmap(descriptor, 0, int(size), protection, unix.MAP_SHARED)
	if errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("%w: MAP_SHARED needs Linux 6.6", history.ErrRefused)
	} else if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if _, isFault := cause.(interface{ Addr() uintptr }); !isFault {
				panic(cause)
			}
			err = errBus
		}
		err = errors.Join(err, unix.Munmap(mapping))
	}()
	return access(mapping)
}
