package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
)

// observationsPerBurst lets an observer's calls, which are faster, last as long as the mutations of a burst.
const observationsPerBurst = 12

// mountClient is a frontEndClient that makes system calls. It uses raw descriptors, because package os
// hides EINTR and continues short reads and writes.
type mountClient struct {
	*worker
	// rootPath leads through a descriptor, so that no call reaches the directory below a detached mount.
	rootPath string
	// descriptors stay open for a round, so that the kernel's sizes of their files become outdated.
	descriptors map[descriptorKey]int
	round       int64
	lockCount   int
}

type descriptorKey struct {
	name  string
	flags int
}

func (w *worker) runMountClient(ctx context.Context) error {
	if w.options.IsUntraceable {
		if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
			return err
		}
	}
	root, err := os.OpenFile(w.options.Mountpoint, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer root.Close()
	return w.runFrontEndClient(ctx, &mountClient{worker: w, rootPath: fmt.Sprint("/proc/self/fd/", root.Fd()), descriptors: map[descriptorKey]int{}})
}

func (c *mountClient) getPath(name string) string { return filepath.Join(c.rootPath, name) }

func (c *mountClient) openFile(name string, flags int) (descriptor int, err error) {
	descriptor, err = unix.Open(c.getPath(name), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC|flags, 0o600)
	return descriptor, os.NewSyscallError("open", err)
}

func (c *mountClient) closeFiles() {
	for _, descriptor := range c.descriptors {
		_ = unix.Close(descriptor)
	}
	clear(c.descriptors)
}

// recordOnDescriptor records call, which gets the round's descriptor with the given flags.
func (c *mountClient) recordOnDescriptor(operation history.Operation, flags int, call func(int, *history.Operation) error) error {
	return c.recordFrontEndCall(operation, func(operation *history.Operation) (err error) {
		key := descriptorKey{operation.File, flags}
		descriptor, isOpen := c.descriptors[key]
		if !isOpen {
			if descriptor, err = c.openFile(operation.File, flags); err != nil {
				return err
			}
			c.descriptors[key] = descriptor
		}
		if err = call(descriptor, operation); errors.Is(err, history.ErrRefused) {
			_ = unix.Close(descriptor)
			delete(c.descriptors, key)
		}
		return err
	})
}

func (c *mountClient) callEntries(operation history.Operation) {
	path, target := c.getPath(getEntryName(operation.File, operation.Entry)), c.getPath(getEntryName(operation.File, operation.Target))
	operation.Method = map[history.Kind]string{
		history.Publish: "rename", history.Rename: "rename", history.Exchange: "RENAME_EXCHANGE", history.Remove: "unlink", history.Lookup: "open",
	}[operation.Kind]
	_ = c.recordFrontEndCall(operation, func(operation *history.Operation) (err error) {
		switch operation.Kind {
		case history.Publish:
			temporaryPath := c.getPath(getTemporaryName(operation))
			if err := os.WriteFile(temporaryPath, operation.Data, 0o600); err != nil {
				return err
			}
			return unix.Rename(temporaryPath, path)
		case history.Rename:
			return unix.Rename(path, target)
		case history.Exchange:
			return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, target, unix.RENAME_EXCHANGE)
		case history.Remove:
			return unix.Unlink(path)
		default:
			operation.Data, err = os.ReadFile(path)
			return err
		}
	})
}

// callFiles races with the other front ends on the shared file, observes the SDK's edge file, and then
// reads through the page cache.
func (c *mountClient) callFiles(now time.Time) {
	if round := now.UnixNano() / int64(edgeFileLifetime); round != c.round {
		c.closeFiles()
		c.round = round
	}
	shared := c.getRoundName("shared", now, edgeFileLifetime)
	for index := range observationsPerBurst {
		if c.isMutator() && index < edgeCallsPerBurst {
			c.mutateFile(shared)
		}
		c.observeFile(shared)
	}
	c.observeFile(c.getRoundName("edge", now, edgeFileLifetime))
	c.readLog(c.getRoundName("log", now, logFileLifetime))
	c.callPatternFile(c.getRoundName("pattern", now, edgeFileLifetime))
}

// callExtended writes under an fcntl lock, which the SDK's clients take too, or under a flock.
func (c *mountClient) callExtended(now time.Time) {
	if c.lockCount >= 2 && c.random.IntN(lockPeriod) != 0 {
		return
	}
	method := []string{"flock", "fcntl"}[c.lockCount%2] // A slow run takes few locks, and must still use both kinds.
	c.lockCount++
	name := c.getRoundName(method, now, logFileLifetime)
	c.writeUnderLock(name, method, func() (lockedFile, error) {
		descriptor, err := c.openFile(name, 0)
		if err != nil {
			return nil, err
		}
		for err = unix.EINTR; errors.Is(err, unix.EINTR); { // The Go runtime's signals interrupt the wait.
			if method == "flock" {
				err = unix.Flock(descriptor, unix.LOCK_EX)
			} else {
				err = unix.FcntlFlock(uintptr(descriptor), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
			}
		}
		if err != nil {
			return nil, errors.Join(os.NewSyscallError(method, err), unix.Close(descriptor))
		}
		return os.NewFile(uintptr(descriptor), name), nil
	})
}

func (c *mountClient) mutateFile(name string) {
	switch position := c.getEdgePosition(); c.random.IntN(7) {
	case 0, 1:
		_ = c.truncateFile(name, position)
	case 2, 3:
		_ = c.writeFile(history.Operation{File: name, Kind: history.Write, Method: "pwrite", Offset: position, Data: c.newPayload(200)}, 0, 0)
	case 4:
		_ = c.writeFile(history.Operation{File: name, Kind: history.Append, Method: "O_APPEND", IsOffsetUnknown: true, Data: c.newPayload(32)}, unix.O_APPEND, 0)
	case 5:
		_ = c.writeFile(history.Operation{File: name, Kind: history.Append, Method: "RWF_APPEND", IsOffsetUnknown: true, Data: c.newPayload(32)}, 0, unix.RWF_APPEND)
	default:
		c.storeByte(name, position)
	}
}

// writeFile includes fsync in the operation, as truncateFile does: it is a write-back mount's acknowledgement.
func (c *mountClient) writeFile(operation history.Operation, openFlags, writeFlags int) error {
	return c.recordOnDescriptor(operation, openFlags, func(descriptor int, _ *history.Operation) error {
		switch byteCount, err := unix.Pwritev2(descriptor, [][]byte{operation.Data}, operation.Offset, writeFlags); {
		case err != nil:
			return c.markRefusal(err)
		case byteCount < len(operation.Data):
			return io.ErrShortWrite
		}
		return os.NewSyscallError("fsync", unix.Fsync(descriptor))
	})
}

// markRefusal takes the error of a read or write. An untraced one gets ESTALE once another client has changed the open file.
func (c *mountClient) markRefusal(err error) error {
	if c.options.IsUntraceable && errors.Is(err, unix.ESTALE) {
		return fmt.Errorf("%w: %w", history.ErrRefused, err)
	}
	return err
}

func (c *mountClient) truncateFile(name string, length int64) error {
	return c.recordOnDescriptor(history.Operation{File: name, Kind: history.Truncate, Method: "ftruncate", Length: length}, 0, func(descriptor int, _ *history.Operation) error {
		if err := unix.Ftruncate(descriptor, length); err != nil {
			return err
		}
		return os.NewSyscallError("fsync", unix.Fsync(descriptor))
	})
}

func (c *mountClient) observeFile(name string) {
	if method := []string{"fstat", "stat", "pread"}[c.random.IntN(3)]; method != "pread" {
		_, _ = c.getSize(name, method)
		return
	}
	operation := history.Operation{File: name, Kind: history.Read, Method: "pread", Offset: c.getEdgePosition() / 2, Length: 2 * format.BlockSize}
	_ = c.recordOnDescriptor(operation, 0, c.readIntoOperation)
}

// readIntoOperation makes the pread that operation describes.
func (c *mountClient) readIntoOperation(descriptor int, operation *history.Operation) error {
	buffer := make([]byte, operation.Length)
	byteCount, err := unix.Pread(descriptor, buffer, operation.Offset)
	operation.Data = buffer[:max(0, byteCount)]
	return c.markRefusal(err)
}

// getSize records a call of method, which is "stat" or "fstat".
func (c *mountClient) getSize(name, method string) (size int64, err error) {
	err = c.recordOnDescriptor(history.Operation{File: name, Kind: history.Stat, Method: method}, 0, func(descriptor int, operation *history.Operation) (err error) {
		var status unix.Stat_t
		if method == "stat" {
			err = unix.Stat(c.getPath(name), &status)
		} else {
			err = unix.Fstat(descriptor, &status)
		}
		size, operation.Length = status.Size, status.Size
		return err
	})
	return size, err
}
