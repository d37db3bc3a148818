package mount

// go-fuse answers for reservedName in the root directory by itself, before a file system sees the request. So the mount
// reads the requests, and gives the root another node ID in those that have the name (journal/stale-names.md#a-reserved-name).

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

const (
	reservedName = ".go-fuse-epoll-hack"
	// secondRootID is a node ID of the root that the kernel never sees.
	secondRootID = probeDirectoryID - 1

	// maxHeaderSize exceeds what a request or a reply has besides its data.
	maxHeaderSize = 4096
)

// requestLoop passes the kernel's requests to go-fuse. The worker that reads a request also answers it, which saves a wakeup.
// The kernel bounds the workers, with one request per blocked thread and maxBackgroundRequests.
type requestLoop struct {
	protocol *fuse.ProtocolServer
	device   *fuseDevice
	logger   *slog.Logger
	// cancelRequests ends the requests in progress.
	cancelRequests func()
	buffers        *bufferPool
	readers        *readerSet
	poller         requestPoller
}

func newRequestLoop(c *connection, handler fuse.RawFileSystem, options *fuse.MountOptions, buffers *bufferPool, cancelRequests func()) *requestLoop {
	return &requestLoop{
		protocol: fuse.NewProtocolServer(handler, options), device: c.prober.device, readers: &c.readers,
		buffers: buffers, logger: c.logger, cancelRequests: cancelRequests, poller: requestPoller{backoffs: map[uint32]pollBackoff{}},
	}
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
	watcher, err := newDeviceWatcher(l.device)
	if err != nil {
		return err
	}
	defer watcher.close()
	if err := l.readers.run(l.runWorker, watcher); !errors.Is(err, unix.ENODEV) {
		return err
	}
	return nil
}

// runWorker starts as a reader. It answers requests until a read fails, or enough other workers read.
func (l *requestLoop) runWorker() error {
	buffer, err := l.buffers.getBuffer()
	if err != nil {
		l.readers.endRead(&fuse.InHeader{Opcode: opcodeForget})
		return err
	}
	defer l.buffers.putBuffer(buffer)
	for {
		size, err := l.device.readRequest(buffer[:len(buffer)-maxHeaderSize])
		if err != nil { // It still counts as a reader, so no other starts.
			l.cancelRequests()
			return err
		}
		request, header := buffer[:size], (*fuse.InHeader)(unsafe.Pointer(&buffer[0]))
		l.readers.endRead(header)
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
		if !l.readers.beginRead() {
			return nil
		}
		if l.readers.hasLoneCaller() {
			l.poller.pollAfterRequest(header.Opcode, l.device.pollForRequest)
		}
	}
}

func (l *requestLoop) sendReply(header *fuse.InHeader, status fuse.Status, body []byte) error {
	l.readers.prepareToReply()
	out := fuse.OutHeader{Unique: header.Unique, Status: -int32(status), Length: uint32(unsafe.Sizeof(fuse.OutHeader{})) + uint32(len(body))}
	return l.device.writeMessage(viewAsBytes(&out), body)
}

// answerRequest builds the reply in replyBuffer, which is aligned to 8 bytes.
func (l *requestLoop) answerRequest(request, replyBuffer []byte) error {
	switch header := (*fuse.InHeader)(unsafe.Pointer(&request[0])); {
	case header.NodeId == ringProbeFileID && header.Opcode != opcodeForget:
		status, body := getRingProbeReply(header.Opcode)
		return l.sendReply(header, status, body)
	case isSnapshotNode(header.NodeId):
		if status, ok := snapshotStatuses[header.Opcode]; ok {
			return l.sendReply(header, status, nil)
		}
	}
	size, status := l.protocol.HandleRequest([][]byte{request}, [][]byte{replyBuffer})
	switch {
	case !status.Ok():
		return unix.Errno(status)
	case size == 0:
		return nil
	}
	l.readers.prepareToReply()
	return l.device.writeMessage(replyBuffer[:size])
}
