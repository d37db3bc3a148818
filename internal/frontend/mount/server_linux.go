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
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/frontend/prefetch"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// The sysctl fs.fuse.max_pages_limit selects the largest request between these sizes.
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

// fileSystem implements the FUSE requests. Those that it leaves out fail with ENOSYS, after which the
// kernel stops sending them.
type fileSystem struct {
	fuse.RawFileSystem
	kernel  *fuse.Server
	prober  *prober
	volume  *buffered.Volume
	options Options

	logger *slog.Logger
	// lifetime ends when the mount stops serving.
	lifetime context.Context

	prefetcher *prefetch.Prefetcher
	entries    *entryCache

	lookups  *lookupTable
	refusals *refusalTable
	moves    *moveTable

	// fileLookups has the last regular file that each thread has looked up.
	fileLookups *lru.Cache[uint32, lookupResult]

	nodes     *nodeTable
	handles   handleTable
	copySlots *semaphore.Weighted
	cache     *pageCache
	capacity  capacityCache
	activity  activityMonitor
	readers   readerSet
	// transferSlots enforces maxRequestMemory.
	transferSlots    *semaphore.Weighted
	directoryWatches directoryWatches
	// lockWaitSlots bounds the waits for a lock.
	lockWaitSlots *semaphore.Weighted
	// exitReleases maps the lockOwnerKey of a killed process to a channel, which is closed once its locks are released.
	exitReleases     sync.Map
	ringOffsets      ringOffsets
	splitCalls       *splitCalls
	requestSize      int
	anonymousWarning sync.Once
}

// Server is a mounted volume.
type Server struct {
	fuse        *fuse.Server
	fileSystem  *fileSystem
	prober      *prober
	volume      *buffered.Volume
	mountpoint  string
	logger      *slog.Logger
	endLifetime context.CancelFunc
	stopped     chan struct{}
	// disableRecovery lets the files that are open at the unmount be deleted at once.
	disableRecovery func()
}

// Mount mounts volume and starts to answer requests. ctx bounds only this call. Root needs no helper
// program, and other users need fusermount3. The caller must call Serve.
func Mount(ctx context.Context, volume *vfs.Inodes, mountpoint string, options Options) (*Server, error) {
	if err := checkMountpoint(mountpoint); err != nil {
		return nil, err
	}
	volume.EnableSpareFiles()
	root, err := volume.Stat(ctx, format.RootID)
	if err != nil {
		return nil, err
	}
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		volume:        buffered.New(volume, options.WriteBack),
		prefetcher:    prefetch.New(volume),
		splitCalls:    newSplitCalls(),
		requestSize:   getRequestSize(),
		ringOffsets:   ringOffsets{measured: make(chan struct{})},
		options:       options,
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		nodes:         newNodeTable(root, options.Owner),
		copySlots:     semaphore.NewWeighted(maxConcurrentCopies),
		transferSlots: semaphore.NewWeighted(int64(maxRequestMemory / getRequestSize())),
		lockWaitSlots: semaphore.NewWeighted(int64(maxRequestMemory / getRequestSize() / 2)),
	}
	f.lookups, _ = lru.New[uint32, lookupPair](maxTrackedCallers)
	f.moves, _ = lru.New[uint32, moveAttempt](maxTrackedCallers)
	f.fileLookups, _ = lru.New[uint32, lookupResult](maxTrackedCallers)
	f.refusals, _ = lru.New[uint32, []entryKey](maxTrackedCallers)
	f.entries, _ = lru.New[entryKey, cachedEntry](maxCachedEntries)
	if options.Leases.isEnabled(ctx, f.logger) {
		volume.EnableReadLeases(readBootClock)
	} else {
		volume.EnableLeasePins(readBootClock)
	}
	s := &Server{fileSystem: f, volume: f.volume, mountpoint: mountpoint, logger: f.logger, stopped: make(chan struct{})}
	if s.prober, err = newProber(mountpoint); err != nil {
		return nil, err
	}
	connectMutex.Lock()
	earlierDescriptors := listFuseDescriptors()
	handler, mountOptions := newSnapshotHandler(probeHandler{f}), buildMountOptions(options)
	if s.fuse, err = fuse.NewServer(handler, mountpoint, mountOptions); err != nil {
		connectMutex.Unlock()
		s.prober.close()
		return nil, fmt.Errorf("mount %s (this needs /dev/fuse, and root or fusermount3): %w", mountpoint, err)
	}
	f.kernel, f.prober = s.fuse, s.prober
	s.prober.device, err = openFuseDevice(earlierDescriptors)
	connectMutex.Unlock()
	f.lifetime, s.endLifetime = context.WithCancel(context.Background())
	f.cache = newPageCache(f)
	f.cache.pagesInUse.Lock() // No page may be cached before the watchdog has started.
	defer f.cache.pagesInUse.Unlock()
	// A buffer has room for a request and its reply, of which at most one is large.
	buffers := &bufferPool{size: mountOptions.MaxWrite + 2*maxHeaderSize}
	go f.releaseMemoryWhenIdle(buffers)
	s.disableRecovery = volume.EnableSessionRecovery() // The hold of a file that is opened earlier would end with the session.
	go s.answerRequests(handler, mountOptions, buffers)
	var connectionID uint32
	if err == nil {
		connectionID, err = s.prober.cacheDirectory()
	}
	if err != nil {
		defer s.disableRecovery()
		defer s.prober.close()
		return nil, errors.Join(fmt.Errorf("mount %s: %w", mountpoint, err), s.unmount())
	}
	// A watchdog that is still starting would keep the connection open after SIGKILL, and so block this probe for ever.
	if err := f.ringOffsets.measure(ctx, s.prober); err != nil {
		s.logger.Debug("the offsets of io_uring were not measured, so the kernel's version decides", "error", err)
	}
	if f.cache.watchdog, err = startWatchdog(s.prober.device, connectionID); err != nil {
		s.logger.Warn("the watchdog did not start, so mappings go stale while the mount is stopped, and after SIGKILL it may need umount -f", "error", err)
	}
	return s, nil
}

// answerRequests closes s.stopped once the connection has ended.
func (s *Server) answerRequests(handler fuse.RawFileSystem, options *fuse.MountOptions, buffers *bufferPool) {
	defer close(s.stopped)
	defer s.fuse.Serve() // Unmount waits until go-fuse's own loop has seen the end.
	device := s.prober.device
	if device == nil {
		return
	}
	defer device.file.Close()
	if err := newRequestLoop(s.fileSystem, handler, options, buffers, s.endLifetime).run(s.fuse.KernelSettings()); err != nil {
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
	defer s.fileSystem.cache.watchdog.stop()
	select {
	case <-s.stopped:
		s.endLifetime()
	case <-ctx.Done():
		err = s.unmount()
	}
	ctx, cancel := progress.WithTimeout(context.WithoutCancel(ctx), finalCommitTimeout)
	defer cancel()
	if commitErr := errors.Join(s.fileSystem.cache.commitFinalStores(ctx), s.volume.Close(ctx)); commitErr != nil {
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
	go func() { result <- s.fuse.Unmount() }()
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
