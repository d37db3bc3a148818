package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// The sysctl fs.kernel.max_pages_limit selects the largest request between these sizes.
	defaultRequestSize = 1 << 20
	maxRequestSize     = 16 << 20
	// maxRequestMemory bounds the reads and writes in progress. Each counts as one of the largest size.
	maxRequestMemory = 1 << 30
	// maxBackgroundRequests bounds the kernel's writeback for mmap.
	maxBackgroundRequests = 64
	// finalCommitTimeout bounds the commit of buffered writes to files that are open at the unmount. The time
	// that they spend on a slow link does not count.
	finalCommitTimeout = time.Minute
)

// connection is the state of a mount that all of its volumes share.
type connection struct {
	kernel  *fuse.Server
	tree    mountedTree
	buffers *buffered.Group
	prober  *prober
	options Options
	logger  *slog.Logger
	// lifetime ends when the mount stops serving.
	lifetime context.Context
	// started is closed once watchdog is set. No page may be cached earlier.
	started  chan struct{}
	watchdog watchdog

	readers  readerSet
	activity activityMonitor
	// mappedCaches has the page caches with pages that a read can have as its destination.
	mappedCaches     mappedCaches
	ringOffsets      ringOffsets
	directoryWatches directoryWatches
	requestSize      int

	copySlots *semaphore.Weighted
	// transferSlots enforces maxRequestMemory.
	transferSlots *semaphore.Weighted
	// lockWaitSlots bounds the waits for a lock.
	lockWaitSlots    *semaphore.Weighted
	anonymousWarning sync.Once
}

// mountedTree is what a mount shows: one volume, or a drive.
type mountedTree interface {
	fuse.RawFileSystem
	listFileSystems() []*fileSystem
}

// Server is a mounted volume or drive.
type Server struct {
	*connection
	mountpoint  string
	endLifetime context.CancelFunc
	stopped     chan struct{}
	// disableRecovery lets the files that are open at the unmount be deleted at once.
	disableRecovery func()
}

// Mount mounts volume and starts to answer requests. ctx bounds only this call. Root needs no helper
// program, and other users need fusermount3. The caller must call Serve.
func Mount(ctx context.Context, volume *vfs.Inodes, mountpoint string, options Options) (*Server, error) {
	s, err := newServer(mountpoint, options)
	if err != nil {
		return nil, err
	}
	root, err := volume.Stat(ctx, format.RootID)
	if err != nil {
		s.prober.close()
		return nil, err
	}
	s.disableRecovery = prepareVolume(volume, options.Leases.isEnabled(ctx, s.logger))
	bufferedVolume := buffered.New(volume, options.WriteBack)
	s.buffers = bufferedVolume.Group
	f := newFileSystem(s.connection, bufferedVolume, newNodeTable(root, options.Owner))
	return s.start(ctx, newSnapshotHandler(probeHandler{f}))
}

// prepareVolume precedes the first request. The hold of a file that is opened earlier would end with the session.
func prepareVolume(volume *vfs.Inodes, usesLeases bool) (disableRecovery func()) {
	volume.EnableSpareFiles()
	if usesLeases {
		volume.EnableReadLeases(readBootClock)
	} else {
		volume.EnableLeasePins(readBootClock)
	}
	return volume.EnableSessionRecovery()
}

func newServer(mountpoint string, options Options) (*Server, error) {
	if err := checkMountpoint(mountpoint); err != nil {
		return nil, err
	}
	prober, err := newProber(mountpoint)
	if err != nil {
		return nil, err
	}
	s := &Server{mountpoint: mountpoint, stopped: make(chan struct{}), connection: &connection{
		prober:        prober,
		options:       options,
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		started:       make(chan struct{}),
		ringOffsets:   ringOffsets{measured: make(chan struct{})},
		requestSize:   getRequestSize(),
		copySlots:     semaphore.NewWeighted(maxConcurrentCopies),
		transferSlots: semaphore.NewWeighted(int64(maxRequestMemory / getRequestSize())),
		lockWaitSlots: semaphore.NewWeighted(int64(maxRequestMemory / getRequestSize() / 2)),
	}}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	return s, nil
}

// start connects tree to the kernel. It returns s, or releases its resources.
func (s *Server) start(ctx context.Context, tree mountedTree) (_ *Server, err error) {
	defer func() {
		if close(s.started); err != nil {
			s.endLifetime()
			s.prober.close()
			s.disableRecovery()
		}
	}()
	s.tree = tree
	connectMutex.Lock()
	earlierDescriptors, mountOptions := listFuseDescriptors(), buildMountOptions(s.options)
	if s.kernel, err = fuse.NewServer(tree, s.mountpoint, mountOptions); err != nil {
		connectMutex.Unlock()
		return nil, fmt.Errorf("mount %s (this needs /dev/fuse, and root or fusermount3): %w", s.mountpoint, err)
	}
	s.prober.device, err = openFuseDevice(earlierDescriptors)
	connectMutex.Unlock()
	// A buffer has room for a request and its reply, of which at most one is large.
	buffers := &bufferPool{size: mountOptions.MaxWrite + 2*maxHeaderSize}
	go s.releaseMemoryWhenIdle(buffers)
	go s.answerRequests(tree, mountOptions, buffers)
	var connectionID uint32
	if err == nil {
		connectionID, err = s.prober.cacheDirectory()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mount %s: %w", s.mountpoint, err), s.unmount())
	}
	// A watchdog that is still starting would keep the connection open after SIGKILL, and so block this probe for ever.
	if err := s.ringOffsets.measure(ctx, s.prober); err != nil {
		s.logger.Debug("the offsets of io_uring were not measured, so the kernel's version decides", "error", err)
	}
	if s.watchdog, err = startWatchdog(s.prober.device, connectionID); err != nil {
		s.logger.Warn("the watchdog did not start, so mappings go stale while the mount is stopped, and after SIGKILL it may need umount -f", "error", err)
	}
	return s, nil
}

// answerRequests closes s.stopped once the connection has ended.
func (s *Server) answerRequests(handler fuse.RawFileSystem, options *fuse.MountOptions, buffers *bufferPool) {
	defer close(s.stopped)
	defer s.kernel.Serve() // Unmount waits until go-fuse's own loop has seen the end.
	device := s.prober.device
	if device == nil {
		return
	}
	defer device.file.Close()
	if err := newRequestLoop(s.connection, handler, options, buffers, s.endLifetime).run(s.kernel.KernelSettings()); err != nil {
		s.logger.Error("reading requests failed", "error", err)
	}
}

func checkMountpoint(mountpoint string) error {
	info, err := os.Stat(mountpoint)
	switch {
	case errors.Is(err, syscall.ENOTCONN), errors.Is(err, syscall.ECONNABORTED):
		return fmt.Errorf("%w; remove the mount of the dead process with fusermount3 -u", err)
	case err == nil && !info.IsDir():
		return errcode.New(errcode.NotDirectory, "mountpoint %s", mountpoint)
	}
	return err
}

// getRequestSize returns the size of the largest request. The sysctl exists since Linux 6.13.
func getRequestSize() int {
	text, _ := os.ReadFile("/proc/sys/fs/fuse/max_pages_limit")
	pageCount, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return min(max(pageCount*os.Getpagesize(), defaultRequestSize), maxRequestSize)
}

func buildMountOptions(options Options) *fuse.MountOptions {
	return &fuse.MountOptions{
		Name:          "blindfs",
		FsName:        options.VolumeName,
		AllowOther:    options.AllowOther,
		Debug:         options.Debug,
		DirectMount:   true,
		MaxWrite:      getRequestSize(),
		MaxBackground: maxBackgroundRequests,
		EnableLocks:   true,
		DisableSplice: true,
		// Root needs this too: only its GETATTR tells the mount of a walk through ".." (moved_parent_linux.go).
		Options: []string{"default_permissions"},
		// An eviction must see each READ that has locked a page. In the background, one could wait behind those that it holds back.
		SyncRead: true,
		// The library would recover, and leave the inode locked or half changed. The unit restarts a crashed mount.
		PanicHandler: func(value any) fuse.Status { panic(value) },
		// READDIRPLUS saves no request if its attributes expire on arrival.
		DisableReadDirPlus: true,
		// Leases keep the pages current. With this, a stat after each writeback would evict those that direct I/O has pinned.
		DisabledCapabilities: fuse.CAP_AUTO_INVAL_DATA,
		// CAP_ASYNC_DIO must stay off: it would send the parts of a large append concurrently.
		// So must CAP_ATOMIC_O_TRUNC, with which the kernel sets its size to 0 at some time after OPEN, without a request.
		ExtraCapabilities: fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_HANDLE_KILLPRIV_V2,
	}
}

// needsPermissionChecks is false if the only user is root, who passes a check even of an outdated mode.
func needsPermissionChecks(options Options) bool {
	return options.AllowOther || os.Geteuid() != 0
}

// Serve blocks until the volume is unmounted from outside, or until ctx ends and it has unmounted the
// volume. If files are still open then, it detaches the mount, and requests on them fail.
func (s *Server) Serve(ctx context.Context) (err error) {
	defer s.disableRecovery()
	defer s.prober.close()
	defer s.watchdog.stop()
	select {
	case <-s.stopped:
		s.endLifetime()
	case <-ctx.Done():
		err = s.unmount()
	}
	ctx, cancel := progress.WithTimeout(context.WithoutCancel(ctx), finalCommitTimeout)
	defer cancel()
	fileSystems := s.tree.listFileSystems()
	commitErrors := make([]error, len(fileSystems))
	var commits sync.WaitGroup
	for index, f := range fileSystems {
		commits.Go(func() { commitErrors[index] = f.cache.commitFinalStores(ctx) })
	}
	commits.Wait()
	if commitErr := errors.Join(append(commitErrors, s.buffers.Close(ctx))...); commitErr != nil {
		err = errors.Join(err, fmt.Errorf("commit the buffered writes to open files: %w", commitErr))
	}
	return err
}

// unmountTimeout bounds the wait for the kernel to close the connection after an unmount. A bind mount, or a
// copy in a container's mount namespace, keeps it open.
const unmountTimeout = 5 * time.Second

func (s *Server) unmount() error {
	defer s.endLifetime()
	result := make(chan error, 1)
	go func() { result <- s.kernel.Unmount() }()
	select {
	case err := <-result:
		if err == nil {
			<-s.stopped
			return nil
		}
	case <-time.After(unmountTimeout):
		s.logger.Warn("ending a mount that is still attached elsewhere", "mountpoint", s.mountpoint)
		return nil
	}
	s.logger.Warn("detaching a mount that is still in use", "mountpoint", s.mountpoint)
	if syscall.Unmount(s.mountpoint, syscall.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", s.mountpoint).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", s.mountpoint, err, output)
	}
	return nil
}
