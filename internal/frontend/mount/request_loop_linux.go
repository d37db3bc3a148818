package mount

// go-fuse answers for reservedName in the root directory by itself, before a file system sees the request. So the mount
// reads the requests, and gives the root another node ID in those that have the name (journal/stale-names.md#a-reserved-name).

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

const (
	reservedName = ".go-fuse-epoll-hack"
	// secondRootID is a node ID of the root that the kernel never sees.
	secondRootID = probeDirectoryID - 1

	// maxHeaderSize exceeds what a request or a reply has besides its data.
	maxHeaderSize = 4096
	// maxReaderCount bounds the idle workers, each of which holds a thread and a buffer.
	maxReaderCount = 16

	opcodeForget      = 2
	opcodeBatchForget = 42
)

// requestLoop passes the kernel's requests to go-fuse. The worker that reads a request also answers it, which saves a wakeup.
// One worker always reads, or no caller could be killed: that takes an INTERRUPT and a FLUSH, which can be behind any
// request. The kernel bounds the workers, with one request per blocked thread and maxBackgroundRequests.
type requestLoop struct {
	protocol *fuse.ProtocolServer
	device   *fuseDevice
	logger   *slog.Logger
	// cancelRequests ends the requests in progress.
	cancelRequests func()
	buffers        *bufferPool
	workers        errgroup.Group
	readerCount    atomic.Int32
}

func newRequestLoop(device *fuseDevice, handler fuse.RawFileSystem, options *fuse.MountOptions, buffers *bufferPool, logger *slog.Logger, cancelRequests func()) *requestLoop {
	return &requestLoop{protocol: fuse.NewProtocolServer(handler, options), device: device, buffers: buffers, logger: logger, cancelRequests: cancelRequests}
}

// run answers requests until the connection ends. It first repeats initRequest, on which their layout depends.
func (l *requestLoop) run(initRequest *fuse.InitIn) error {
	request, err := binary.Append(nil, binary.NativeEndian, initRequest)
	if err != nil {
		return err
	}
	if _, status := l.protocol.HandleRequest([][]byte{request}, [][]byte{make([]byte, maxHeaderSize)}); !status.Ok() {
		return fmt.Errorf("repeat the INIT request: %v", status)
	}
	if caller.HasForeignProc() {
		l.logger.Warn("/proc belongs to an outer PID namespace, so every caller counts as outside the mount's; mount a new /proc, as unshare --mount-proc does")
	}
	l.workers.Go(l.runWorker)
	if err := l.workers.Wait(); !errors.Is(err, unix.ENODEV) {
		return err
	}
	return nil
}

// runWorker answers requests until a read fails, or enough other workers are idle.
func (l *requestLoop) runWorker() error {
	buffer, err := l.buffers.getBuffer()
	if err != nil {
		return err
	}
	defer l.buffers.putBuffer(buffer)
	for limit := int32(min(runtime.GOMAXPROCS(0)+1, maxReaderCount)); l.readerCount.Load() < limit; {
		l.readerCount.Add(1)
		size, err := l.device.readRequest(buffer[:len(buffer)-maxHeaderSize])
		isLastReader := l.readerCount.Add(-1) == 0
		if err != nil {
			l.cancelRequests()
			return err
		}
		request, header := buffer[:size], (*fuse.InHeader)(unsafe.Pointer(&buffer[0]))
		// No caller waits for a FORGET, so a burst of them would start every worker.
		if isLastReader && header.Opcode != opcodeForget && header.Opcode != opcodeBatchForget {
			l.workers.Go(l.runWorker)
		}
		if header.NodeId == fuse.FUSE_ROOT_ID && bytes.Contains(request, []byte(reservedName)) {
			header.NodeId = secondRootID
		}
		if caller.HasForeignProc() {
			caller.ClearCallerID(request)
		}
		// ENOENT means that the kernel no longer waits for the reply.
		if err := l.answerRequest(request, buffer[(size+7)&^7:]); err != nil && !errors.Is(err, unix.ENOENT) {
			l.logger.Error("reply failed", "opcode", header.Opcode, "error", err)
		}
	}
	return nil
}

// answerRequest builds the reply in replyBuffer, which is aligned to 8 bytes.
func (l *requestLoop) answerRequest(request, replyBuffer []byte) error {
	if header := (*fuse.InHeader)(unsafe.Pointer(&request[0])); header.NodeId == ringProbeFileID && header.Opcode != opcodeForget {
		return l.device.writeMessage(buildRingProbeReply(header))
	}
	size, status := l.protocol.HandleRequest([][]byte{request}, [][]byte{replyBuffer})
	switch {
	case !status.Ok():
		return unix.Errno(status)
	case size == 0:
		return nil
	}
	return l.device.writeMessage(replyBuffer[:size])
}
