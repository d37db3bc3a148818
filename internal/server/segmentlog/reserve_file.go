package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	// reserveNameFormat has a random ID and the allocated size.
	reserveNameFormat   = "%016x-%08x.reserve"
	minReserveFileBytes = 32 << 10
	maxReserveFiles     = 64
)

// reserveFile holds disk space for a future segment, and no data. It becomes that segment by a rename,
// so no other program can take the space. Unlike Options.PreallocationBytes, only UseReserveFile draws on it.
type reserveFile struct {
	id            uint64
	allocatedSize int64
	fileSize      int64 // of zeros; the rest is allocated past the end of the file
}

func (f reserveFile) getName() string { return fmt.Sprintf(reserveNameFormat, f.id, f.allocatedSize) }

func parseReserveName(name string) (f reserveFile, ok bool) {
	_, err := fmt.Sscanf(name, reserveNameFormat, &f.id, &f.allocatedSize)
	return f, err == nil && f.allocatedSize > 0 && f.getName() == name
}

func (l *Log) getReservePath(f reserveFile) string {
	return l.options.FS.PathJoin(l.options.Directory, f.getName())
}

// ResizeReserveFiles keeps between half of size and twice size allocated in reserve files. Calls must not
// overlap.
func (l *Log) ResizeReserveFiles(size int64) error {
	if err := l.growDirectory(); err != nil {
		return err
	}
	for l.GetUsage().ReserveFileBytes > 2*size {
		l.mutex.Lock()
		f, found := l.takeReserveFile(0)
		l.mutex.Unlock()
		if !found {
			break
		}
		if err := l.options.FS.Remove(l.getReservePath(f)); err != nil {
			return err
		}
	}
	for {
		heldBytes := l.GetUsage().ReserveFileBytes
		if heldBytes >= size/2 {
			return nil
		}
		f := reserveFile{id: rand.Uint64(), allocatedSize: roundUpToPage(min(size-heldBytes, int64(l.options.SegmentSize)))}
		if err := l.prepareReserveFile(f); err != nil {
			return err
		}
	}
}

// ReleaseSpace is for the directory of a log that is not open. It removes the spares, or else halves a reserve file, so
// that a start on a full disk can write.
func ReleaseSpace(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	l := &Log{options: Options{FS: fileSystem, Directory: directory}}
	hasSpares := false
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			hasSpares, err = true, errors.Join(err, l.removeFile(fileSystem.PathJoin(directory, name)))
		} else if f, isReserve := parseReserveName(name); isReserve {
			l.addReserveFile(f)
		}
	}
	f, found := l.takeReserveFile(0)
	if hasSpares || !found {
		return err
	}
	if err := l.removeFile(l.getReservePath(f)); err != nil || f.allocatedSize/2 < minReserveFileBytes {
		return err
	}
	return l.prepareReserveFile(reserveFile{id: f.id, allocatedSize: roundUpToPage(f.allocatedSize / 2)})
}

// growDirectory leaves room for new names, because a rename that extends the directory fails on a full
// disk. It creates and removes files with long names; ext4 does not shrink a directory.
func (l *Log) growDirectory() (err error) {
	const paddingFileCount, paddingNameFormat = 64, "%0200d" + spareSuffix
	l.mutex.Lock()
	segmentCount := len(l.segments)
	l.mutex.Unlock()
	if segmentCount < l.grownSegmentCount || l.directory.Fd() == vfs.InvalidFd {
		return nil
	}
	var paths []string
	for len(paths) < paddingFileCount && err == nil {
		path := l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf(paddingNameFormat, len(paths)))
		var file vfs.File
		if file, err = l.options.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			paths, err = append(paths, path), file.Close()
		}
	}
	for _, path := range paths {
		err = errors.Join(err, l.options.FS.Remove(path))
	}
	if err == nil {
		l.grownSegmentCount = segmentCount + paddingFileCount/2
	}
	return err
}

// prepareReserveFile allocates the file of f, erases its contents and makes it available. If that
// fails, it removes the file.
func (l *Log) prepareReserveFile(f reserveFile) error {
	file, err := l.options.FS.OpenReadWrite(l.getReservePath(f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		f.fileSize = info.Size()
		err = writeZeros(file, 0, f.fileSize)
	}
	if err == nil && f.fileSize < f.allocatedSize {
		if err = disk.Preallocate(file, 0, f.allocatedSize); errors.Is(err, errors.ErrUnsupported) {
			err = nil
		}
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, l.options.FS.Remove(l.getReservePath(f)))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addReserveFile(f)
	return nil
}

// addReserveFile is called with the mutex held.
func (l *Log) addReserveFile(f reserveFile) {
	l.reserveFiles = append(l.reserveFiles, f)
	slices.SortFunc(l.reserveFiles, func(a, b reserveFile) int { return cmp.Compare(a.allocatedSize, b.allocatedSize) })
	l.usage.ReserveFileBytes += f.allocatedSize
}

// takeReserveFile returns the smallest file of at least size bytes. The caller holds the mutex.
func (l *Log) takeReserveFile(size int64) (reserveFile, bool) {
	index := slices.IndexFunc(l.reserveFiles, func(f reserveFile) bool { return f.allocatedSize >= size })
	if index < 0 {
		return reserveFile{}, false
	}
	f := l.reserveFiles[index]
	l.reserveFiles = slices.Delete(l.reserveFiles, index, index+1)
	l.usage.ReserveFileBytes -= f.allocatedSize
	return f, true
}

// UseReserveFile makes the next size bytes of records go to allocated space. Unless the tail is in a
// reserve file with that much room, the log continues in another one, also after a lack of space has
// stopped it. If none is large enough, the error is ENOSPC.
func (l *Log) UseReserveFile(size int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkWritable(); err != nil && !disk.LacksSpace(err) {
		return err
	}
	if l.getReservedTailBytes() >= max(size, 1) {
		return nil
	}
	f, found := l.takeReserveFile(size)
	if !found {
		return fmt.Errorf("log %s has no reserve file of %d bytes: %w", l.options.Directory, size, syscall.ENOSPC)
	}
	l.err = nil
	l.advanceSegment()
	// Writes are padded to whole pages.
	l.reservedTailEnd = min(f.allocatedSize/pageSize*pageSize, int64(l.options.SegmentSize))
	l.getTailBatch().reserveFile = &f
	return nil
}

// getReservedTailBytes returns the room in the tail's reserve file. The caller holds the mutex.
func (l *Log) getReservedTailBytes() int64 { return max(l.reservedTailEnd-int64(l.tail.Offset), 0) }

// RemoveIntoReserve is like Remove, but turns the segments into reserve files while those hold less than
// maxReserveBytes.
func (l *Log) RemoveIntoReserve(maxReserveBytes int64, numbers ...uint64) error {
	for _, number := range numbers {
		segment, _, err := l.detachSegment(number)
		if err != nil {
			return err
		}
		l.mutex.Lock()
		isNeeded := !segment.IsDamaged && l.usage.ReserveFileBytes < maxReserveBytes && len(l.reserveFiles) < maxReserveFiles && segment.FileSize >= minReserveFileBytes
		l.mutex.Unlock()
		f := reserveFile{id: rand.Uint64(), allocatedSize: segment.FileSize}
		if !isNeeded || l.options.FS.Rename(l.getPath(segment), l.getReservePath(f)) != nil {
			if err := l.removeFile(l.getPath(segment)); err != nil {
				return err
			}
			continue
		}
		// The file must not be overwritten while a crash could restore its old name.
		if err := l.directory.Sync(); err != nil {
			return err
		}
		if err := l.prepareReserveFile(f); err != nil && !disk.LacksSpace(err) {
			return err
		}
	}
	return l.directory.Sync()
}
