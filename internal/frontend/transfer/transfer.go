// Package transfer copies files and directory trees between the local disk and a volume, or between two volumes.
//
// A copy keeps permissions, modification times, symbolic links, hard links and holes, but not
// the setuid and setgid bits of files. Each file appears at its destination atomically and
// from one generation. A tree as a whole is not a snapshot. An entry that cannot be copied is reported
// at the end, and does not stop the others.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Up to maxWeight small files are in flight. A large one is transferred in parallel itself and
// buffers more, so it weighs one more for each MiB, up to maxFileWeight.
const (
	maxWeight     = 32
	maxFileWeight = 8
)

// Options configures a copy.
type Options struct {
	// Recursive allows the source to be a directory. The destination then becomes its copy, and keeps
	// the entries that the source lacks unless Delete is set.
	Recursive bool
	// Delete removes the entries that the source lacks and Exclude does not match, if the copy has had no failure.
	Delete bool
	// IsNameAppended means that the last name of the destination is the source's, and not the user's. A symbolic
	// link there is not followed.
	IsNameAppended bool
	// Resume skips a file whose destination has the same size and modification time.
	Resume bool
	// CheckpointDirectory, if not empty, holds the record by which a recursive copy skips the files that
	// an earlier run has finished and that have not changed on either side.
	CheckpointDirectory string
	// Exclude holds patterns of path.Match, in which [!...] is [^...], for entries to leave out. One with a slash matches the path below
	// the source, and any other a name. One that ends in a slash matches only directories.
	Exclude []string
	// KeepOwners and KeepExtendedAttributes need Linux, and exclude Resume. Between volumes, the latter includes creation times and DOS attributes.
	KeepOwners, KeepExtendedAttributes bool
	// Verifier, if not nil, is the volume (of two, the destination) through another client, so that no cache stands in for the servers. After
	// the copy, the types, contents and link targets of both sides are compared.
	Verifier *vfs.Volume
	// DryRun, if not nil, is given each change that the copy would make, in the order of their paths, and nothing is changed.
	DryRun func(Change) error
	// Progress, if not nil, is updated during the copy.
	Progress *Progress
	// Warn, if not nil, is told what a successful copy could not keep. It is called concurrently.
	Warn func(error)
}

// Progress counts what has been copied.
type Progress struct {
	FileCount, ByteCount atomic.Int64
	// SkippedFileCount is the part of FileCount that needed no copy.
	SkippedFileCount atomic.Int64
	// VerifiedCount is the number of entries that equal their sources.
	VerifiedCount atomic.Int64
	// DeletedCount is the number of entries that Options.Delete has removed.
	DeletedCount atomic.Int64
}

// fileSystem is one end of a copy. Paths are separated by slashes.
type fileSystem interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	Lstat(ctx context.Context, path string) (fs.FileInfo, error)
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	Readlink(ctx context.Context, path string) (string, error)
	Mkdir(ctx context.Context, path string, permissions fs.FileMode) error
	Symlink(ctx context.Context, target, path string) error
	Link(ctx context.Context, oldPath, newPath string) error
	Chmod(ctx context.Context, path string, mode fs.FileMode) error
	Chtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error
	Get(ctx context.Context, path string, writer io.Writer) (int64, error)
	Chown(ctx context.Context, path string, uid, gid int) error
	Lchown(ctx context.Context, path string, uid, gid int) error
	ExtendedAttributes(ctx context.Context, path string) (map[string][]byte, error)
	SetExtendedAttribute(ctx context.Context, path, name string, value []byte) error
	// Lchtimes sets both times of a symbolic link. Neither is zero.
	Lchtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error
}

// item is a file or directory to copy.
type item struct {
	source, destination string
	// info describes the source. For a file that has been copied, it describes what the copy read.
	info fs.FileInfo
	// listedCopy describes the destination as a listing of a volume has shown it, or is nil.
	listedCopy fs.FileInfo
	// depth is the number of names below the root of the copy.
	depth int
	// replacesAnyFile makes a file replace a link or special file at destination, and not be written through it.
	replacesAnyFile bool
	// writtenBackKey identifies the version of a local source whose pages have been written back, if any.
	writtenBackKey string
	// checksum is the sparseChecksum of what was copied. A download sets it only if its record needs it.
	checksum uint64
}

func (i item) getChild(name string) item {
	return item{source: JoinPath(i.source, name), destination: JoinPath(i.destination, name), depth: i.depth + 1, replacesAnyFile: true}
}

func getWeight(entry item) int64 { return min(1+entry.info.Size()>>20, maxFileWeight) }

type copier struct {
	Options
	sourceRoot string
	// volume is the destination, unless that is local.
	volume              *vfs.Volume
	source, destination fileSystem
	copyContent         func(context.Context, *item) error
	// getInodeKey returns a comparable identity of a source file that has several links, else nil.
	getInodeKey func(fs.FileInfo) any

	getSourceVersion, getDestinationVersion func(ctx context.Context, path string) fileVersion
	checkpoint                              *checkpoint // may be nil

	getMode func(fs.FileInfo) fs.FileMode // of a source file
	// newNameCheck returns a function that vets each name to be created in a destination directory.
	newNameCheck func(directory string) func(name string) error
	// syncDirectory makes the entries of a destination directory durable. It is nil if they always are.
	syncDirectory                 func(path string) error
	modeWarning, attributeWarning sync.Once

	tasks  *errgroup.Group
	weight *semaphore.Weighted

	// directorySlots bounds the directories that are traversed at once.
	directorySlots *semaphore.Weighted

	// mutex guards the following fields during the traversal.
	mutex       sync.Mutex
	linkGroups  map[any]*linkGroup // by inode
	symlinks    []item
	directories []item
	deletions   []deletionSet
	changes     []Change
	// copiedEntries has the files and links that have been copied, if isMove is set.
	copiedEntries []item
	isMove        bool
	failures      failureList

	// movedInodes maps the ID of each copied file and directory to its movedInode, if isMove is set.
	movedInodes sync.Map
}

// run copies source, following it if it is a symbolic link.
func (c *copier) run(ctx context.Context, source, destination string) error {
	if c.Progress == nil {
		c.Progress = &Progress{}
	}
	if c.Warn == nil {
		c.Warn = func(error) {}
	}
	if err := validatePatterns(c.Exclude); err != nil {
		return err
	}
	if c.KeepOwners || c.KeepExtendedAttributes {
		if runtime.GOOS != "linux" && !c.isBetweenVolumes() {
			return errcode.New(errcode.InvalidArgument, "owners and extended attributes can be kept only on Linux")
		}
		if c.Resume {
			return errcode.New(errcode.InvalidArgument, "--resume compares neither owners nor extended attributes; a rerun without it skips the finished files")
		}
	}
	stat := c.source.Stat
	if c.isMove {
		stat = c.source.Lstat
	}
	info, err := stat(ctx, source)
	if err != nil {
		return err
	}
	root := item{source: source, destination: destination, info: info}
	c.linkGroups, c.directorySlots = map[any]*linkGroup{}, semaphore.NewWeighted(maxConcurrentDirectories)
	switch c.sourceRoot, c.weight = source, semaphore.NewWeighted(maxWeight); {
	case info.IsDir() && !c.Recursive:
		return errcode.New(errcode.IsDirectory, "%s; pass -r to copy it with its contents", source)
	case !info.IsDir() && c.Delete:
		return errcode.New(errcode.InvalidArgument, "--delete needs a directory as the source, but %s is none", source)
	case c.DryRun != nil:
		err = c.reportChanges(ctx, root)
	default:
		if err = c.copyRoot(ctx, root); err == nil && c.Verifier != nil && c.failures.getError() == nil {
			err = c.verifyTree(ctx, root)
		}
	}
	if failures := c.failures.getError(); failures != nil {
		return errors.Join(failures, err)
	}
	return err
}

func (c *copier) copyRoot(ctx context.Context, root item) error {
	source, destination := root.source, root.destination
	stat := c.destination.Stat
	if c.IsNameAppended {
		stat = c.destination.Lstat
		existing, err := stat(ctx, destination)
		root.replacesAnyFile = err == nil && existing.Mode().Type() == fs.ModeSymlink
	}
	if root.info.Mode().Type() == fs.ModeSymlink {
		return c.copySymlink(ctx, root)
	}
	if !root.info.IsDir() {
		if err := c.copyFile(ctx, &root); err != nil {
			return err
		}
		return c.syncDirectories(destination)
	}
	c.checkpoint = openCheckpoint(c.CheckpointDirectory, source, destination)
	err := c.runPhase(ctx, func(ctx context.Context) error { return c.copyDirectory(ctx, root, stat) })
	if c.checkpoint != nil {
		c.checkpoint.close(err == nil)
	}
	// Symbolic links follow all files, so that no file can be written through one.
	if err == nil {
		err = c.runPhase(ctx, c.copyLinks)
	}
	if err == nil && c.Delete {
		err = c.deleteExtraEntries(ctx)
	}
	if err == nil {
		err = errors.Join(c.syncDirectories(destination), c.finishDirectories(ctx))
	}
	return err
}

// runPhase calls start, and waits for the tasks that it starts.
func (c *copier) runPhase(ctx context.Context, start func(context.Context) error) error {
	c.tasks, ctx = errgroup.WithContext(ctx)
	c.tasks.Go(func() error { return start(ctx) })
	return c.tasks.Wait()
}

func (c *copier) startTask(ctx context.Context, weight int64, task func() error) error {
	if err := c.weight.Acquire(ctx, weight); err != nil {
		return err
	}
	c.tasks.Go(func() error {
		defer c.weight.Release(weight)
		return c.failures.recordUnlessFatal(ctx, task())
	})
	return nil
}

// JoinPath appends name to directory. Unlike path.Join it keeps "..", which may follow a symbolic link.
func JoinPath(directory, name string) string { return strings.TrimSuffix(directory, "/") + "/" + name }

// copyEntry descends into a directory, starts the copy of a file, and queues a link.
func (c *copier) copyEntry(ctx context.Context, entry item) error {
	switch entry.info.Mode().Type() {
	case 0:
	case fs.ModeDir:
		return c.startSubdirectory(ctx, func() error { return c.copyDirectory(ctx, entry, c.destination.Lstat) })
	case fs.ModeSymlink:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.symlinks = append(c.symlinks, entry)
		return nil
	default:
		return newSpecialFileError(entry)
	}
	group := c.addToLinkGroup(&entry)
	if group == nil {
		return nil
	}
	return c.startTask(ctx, getWeight(entry), func() error {
		err := c.copyFile(ctx, &entry)
		group.isCopied = err == nil
		return err
	})
}

func newSpecialFileError(entry item) error {
	return fmt.Errorf("skipped %s, a special file with mode %v", entry.source, entry.info.Mode())
}

func (c *copier) copyLinks(ctx context.Context) error {
	for _, group := range c.linkGroups {
		if err := c.copyLinkGroup(ctx, group); err != nil {
			return err
		}
	}
	for _, link := range c.symlinks {
		if err := c.startTask(ctx, 1, func() error { return c.copySymlink(ctx, link) }); err != nil {
			return err
		}
	}
	return nil
}

// syncDirectories makes the names of the copy durable, including that of its root.
func (c *copier) syncDirectories(root string) error {
	if c.syncDirectory == nil {
		return nil
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxWeight)
	for _, directory := range c.directories {
		tasks.Go(func() error { return c.syncDirectory(directory.destination) })
	}
	err := c.syncDirectory(filepath.Dir(root))
	if errors.Is(err, fs.ErrPermission) {
		c.Warn(fmt.Errorf("the name %s is not durable yet, because its directory is not readable: %w", root, err))
		err = nil
	}
	return errors.Join(err, tasks.Wait())
}

// isResumed implements Options.Resume.
func (c *copier) isResumed(ctx context.Context, file item) bool {
	if !c.Resume {
		return false
	}
	existing, err := c.describeCopy(ctx, file, c.destination.Lstat)
	return err == nil && existing.Mode().IsRegular() && existing.Size() == file.info.Size() && existing.ModTime().Equal(file.info.ModTime())
}

func (c *copier) copyFile(ctx context.Context, file *item) (err error) {
	defer c.Progress.FileCount.Add(1)
	defer func() { c.recordCopy(*file, err) }()
	if c.isResumed(ctx, *file) {
		c.Progress.SkippedFileCount.Add(1)
		return nil
	}
	if c.checkpoint != nil {
		return c.copyUnlessFinished(ctx, file)
	}
	return c.copyContent(ctx, file)
}

func (c *copier) copySymlink(ctx context.Context, link item) (err error) {
	defer func() { c.recordCopy(link, err) }()
	target, err := c.source.Readlink(ctx, link.source)
	if err != nil {
		return err
	}
	if existing, err := c.destination.Readlink(ctx, link.destination); err != nil || existing != target {
		err := c.createOrReplace(ctx, link.destination, func(path string) error { return c.createSymlink(ctx, target, path) },
			func() error { return c.volume.ReplaceWithSymlink(ctx, target, link.destination) })
		if err != nil {
			return err
		}
	} else if info, err := c.destination.Lstat(ctx, link.destination); err == nil && info.ModTime().Equal(link.info.ModTime()) {
		return c.copyOptionalAttributes(ctx, link, link.destination)
	}
	return errors.Join(c.copyTime(ctx, link, link.destination), c.copyOptionalAttributes(ctx, link, link.destination))
}

// createSymlink reads the link back, because Wine reports success without creating one.
func (c *copier) createSymlink(ctx context.Context, target, destination string) error {
	if err := c.destination.Symlink(ctx, target, destination); err != nil {
		return err
	}
	if _, err := c.destination.Readlink(ctx, destination); err != nil {
		return fmt.Errorf("symbolic link %s to %s was not created: %w", destination, target, err)
	}
	return nil
}
