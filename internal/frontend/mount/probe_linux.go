package mount

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// probeDirectoryID is the node ID of the probes' directory. go-fuse reserves the highest one.
	probeDirectoryID = math.MaxUint64 - 1
	// probeDirectoryTimeout keeps that directory in the kernel's cache. To look it up again, the kernel needs
	// the lock of the root, whose holder can be waiting for the request that started the probe.
	probeDirectoryTimeout = 365 * 24 * time.Hour
	// probeTimeout turns that deadlock into an error.
	probeTimeout = 10 * time.Second
	// overflowID is the owner that statx shows for one outside the user namespace.
	overflowID = 65534
)

// prober reads and sets the kernel's attributes of an inode, which no notification can do. A probe is a system
// call on the mount itself. Its path is an entry, for that inode, of an unlisted directory with a random name.
type prober struct {
	device *fuseDevice
	// parent is the directory of the mountpoint. A descriptor within the mount would prevent an unmount.
	parent        *os.File
	directoryName string
	directoryPath atomic.Pointer[string]
	connectionID  atomic.Uint32
	// lookups maps the name of each probe in progress to its probeLookup.
	lookups sync.Map
	// resettingThreads maps each thread of resetKernelSize to whether node.lowerings counts it.
	resettingThreads sync.Map
	// permissionThreads has that of each thread of startPermissionProbe and cacheDirectory, whose requests need no round trip.
	permissionThreads sync.Map
}

// probeLookup answers the LOOKUP of a probe, and reports whether the entry exists.
type probeLookup func(*fuse.EntryOut) bool

// newProber precedes the mount. The caller sets device afterwards, and calls close.
func newProber(mountpoint string) (*prober, error) {
	path, err := filepath.Abs(mountpoint)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, err
	}
	p := &prober{directoryName: ".blindfs-" + rand.Text()}
	if p.parent, err = os.OpenFile(filepath.Dir(path), unix.O_PATH, 0); err != nil {
		return nil, err
	}
	p.directoryPath.Store(new(fmt.Sprintf("/proc/self/fd/%d/%s/%s", p.parent.Fd(), filepath.Base(path), p.directoryName)))
	return p, nil
}

func (p *prober) close() { p.parent.Close() }

// cacheDirectory makes the kernel look up the probes' directory. It returns the ID of the connection, which is its device number.
func (p *prober) cacheDirectory() (connectionID uint32, err error) {
	var stat unix.Statx_t
	err = <-p.device.startDetached(func() error {
		// A mount that programs can already see must not fail to start because the cluster is unreachable.
		threadID := uint32(unix.Gettid())
		p.permissionThreads.Store(threadID, nil)
		defer p.permissionThreads.Delete(threadID)
		return statCached(*p.directoryPath.Load(), &stat)
	})
	p.connectionID.Store(stat.Dev_minor)
	return stat.Dev_minor, err
}

func statCached(path string, stat *unix.Statx_t) error {
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, stat)
}

// startProbe runs call on a path that lookup resolves. The lowest free name bounds the kernel's cached entries.
func (p *prober) startProbe(lookup probeLookup, call func(path string) error) <-chan error {
	return p.device.startDetached(func() error {
		for index := 0; ; index++ {
			name := strconv.Itoa(index)
			if _, isTaken := p.lookups.LoadOrStore(name, lookup); isTaken {
				continue
			}
			directoryPath := *p.directoryPath.Load()
			err := call(directoryPath + "/" + name)
			if err != nil && p.relocateDirectory(directoryPath) {
				err = call(*p.directoryPath.Load() + "/" + name)
			}
			p.lookups.Delete(name)
			if err != nil {
				return fmt.Errorf("probe the kernel's inode through the mountpoint, which may have been detached: %w", err)
			}
			return nil
		}
	})
}

func waitForProbe(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("probe the kernel's inode: %w", ctx.Err())
	}
}

// newReadingLookup returns a probeLookup whose attributes the kernel drops, like those of all earlier reports.
func (f *fileSystem) newReadingLookup(ctx context.Context, file *node) probeLookup {
	return func(out *fuse.EntryOut) bool {
		f.dropReports(file)
		return ctx.Err() == nil && f.nodes.addReference(file, out)
	}
}

// readKernelSize returns the kernel's size of a file, and records it and the permissions.
func (f *fileSystem) readKernelSize(ctx context.Context, file *node) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var stat unix.Statx_t
	startTime := advanceClock()
	if err := waitForProbe(ctx, f.prober.startProbe(f.newReadingLookup(ctx, file), func(path string) error { return statCached(path, &stat) })); err != nil {
		return 0, err
	}
	file.kernel.recordProbe(startTime, stat.Size, file.decodeProbedPermissions(&stat))
	return stat.Size, nil
}

// offerAttributes reports the last seen attributes of a file, with the size that recordOffer returns, if any. The
// kernel can drop them. If it applies them, the probe waits for the file's locked pages, and may outlast timeout.
// Only a later probe tells the outcome.
func (f *fileSystem) offerAttributes(ctx context.Context, file *node, timeout time.Duration, recordOffer func() (size uint64, ok bool)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var threadID atomic.Uint32
	lookup := func(out *fuse.EntryOut) (ok bool) {
		if ctx.Err() != nil || !f.nodes.addReference(file, out) {
			return false
		}
		if out.Size, ok = recordOffer(); ok {
			file.kernel.beginShrink(threadID.Load(), out.Size)
		} else {
			f.dropReports(file)
		}
		return true
	}
	_ = waitForProbe(ctx, f.prober.startProbe(lookup, func(path string) error {
		file.lowerings.addToCount(1)
		defer file.lowerings.addToCount(-1)
		threadID.Store(uint32(unix.Gettid()))
		defer file.kernel.endShrink(threadID.Load())
		return statCached(path, new(unix.Statx_t))
	}))
}

// resetKernelSize makes the kernel's size that of the file, under the inode's lock. So no write or truncate in
// progress can undo it. The caller of the current request must not hold that lock.
func (f *fileSystem) resetKernelSize(ctx context.Context, file *node) error {
	startTime := advanceClock()
	return waitForProbe(ctx, f.prober.startProbe(f.newReadingLookup(ctx, file), func(path string) error {
		threadID := uint32(unix.Gettid())
		f.prober.resettingThreads.Store(threadID, false)
		defer func() {
			if isCounted, _ := f.prober.resettingThreads.LoadAndDelete(threadID); isCounted.(bool) {
				file.lowerings.addToCount(-1)
			}
		}()
		defer file.kernel.takeAnnouncement(threadID)
		err := unix.Chown(path, -1, -1) // This sends a SETATTR and needs no permission.
		if err == nil {
			file.kernel.recordReset(requestOrigin{threadID, startTime})
		}
		return err
	}))
}

// probeHandler adds the probes' directory to a fileSystem.
type probeHandler struct{ *fileSystem }

var probeDirectoryAttributes = fuse.Attr{Ino: probeDirectoryID, Mode: syscall.S_IFDIR | 0o111, Nlink: 1}

// answerLookup reports false for a LOOKUP that concerns neither the probes' directory nor an entry of it.
func (p *prober) answerLookup(header *fuse.InHeader, name string, out *fuse.EntryOut) (status fuse.Status, isAnswered bool) {
	switch {
	case header.NodeId == fuse.FUSE_ROOT_ID && name == p.directoryName:
		out.NodeId, out.Attr = probeDirectoryID, probeDirectoryAttributes
		out.SetEntryTimeout(probeDirectoryTimeout)
		out.SetAttrTimeout(probeDirectoryTimeout)
		return fuse.OK, true
	case header.NodeId == probeDirectoryID:
		if lookup, ok := p.lookups.Load(name); ok && lookup.(probeLookup)(out) {
			return fuse.OK, true
		}
		return fuse.ENOENT, true
	}
	return fuse.OK, false
}

func (h probeHandler) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if status, isAnswered := h.prober.answerLookup(header, name, out); isAnswered {
		return status
	}
	if _, isProbe := h.prober.permissionThreads.Load(header.Pid); isProbe {
		return h.confirmDirectory(h.nodes.get(header.NodeId), name, out)
	}
	return h.fileSystem.Lookup(interrupt, header, name, out)
}

func (h probeHandler) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if _, isProbe := h.prober.resettingThreads.Load(in.Pid); isProbe {
		in.Valid = 0                                              // chown would clear the setuid bit.
		h.nodes.get(in.NodeId).writes.removeIdleSpans(allHandles) // The probe holds the inode's lock alone.
	}
	return h.fileSystem.SetAttr(interrupt, in, out)
}

func (h probeHandler) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	switch _, isProbe := h.prober.permissionThreads.Load(in.Pid); {
	case in.NodeId == probeDirectoryID:
		out.Attr = probeDirectoryAttributes
		out.SetTimeout(probeDirectoryTimeout)
	case isProbe:
		out.Attr = h.nodes.get(in.NodeId).getProbeAttributes()
	default:
		return h.fileSystem.GetAttr(interrupt, in, out)
	}
	return fuse.OK
}
