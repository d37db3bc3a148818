package fragment

// A corrupt index stops the store. The next Open removes it, and so replays the whole log. That brings
// deleted blocks back as unconfirmed ones, like a crash does, and erased blocks as damaged ones.
// After an I/O error the next Open first reads the index's files, because the fault may have passed.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	// corruptionMarkerName is the file that tells Open to rebuild the index.
	corruptionMarkerName = "index-is-corrupt"
	// ioErrorMarkerName is the file that tells Open to rebuild the index if a part of it is unreadable.
	ioErrorMarkerName = "index-had-io-error"
	pebbleLockName    = "LOCK"
)

// ErrIndexDamaged is part of the error that stops a store whose drive still takes writes. The next Open repairs the index.
var ErrIndexDamaged = errors.New("the fragment index is damaged")

// failIndex receives Pebble's background errors and its reports of corruption.
func (s *Store) failIndex(err error) { s.Fail(s.recordIndexError(err, pebble.IsCorruptionError(err))) }

// checkIndexRead returns the error of a read of Pebble, which reports only corruption to failIndex.
func (s *Store) checkIndexRead(err error) error {
	if disk.IsUnreadable(err) {
		s.failIndex(err)
	}
	return err
}

// isIndexDamage classifies an error of pebble.Open, which has no error value for many kinds of damage, such as an
// invalid OPTIONS file. So everything but a failed system call counts. A needless rebuild costs only time.
func isIndexDamage(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return !isSystemError && !errors.Is(err, disk.ErrAbandoned) || errors.Is(err, fs.ErrNotExist)
}

// recordIndexError writes the marker that cause calls for, if any, and returns the error for the store.
func (s *Store) recordIndexError(cause error, isCorrupt bool) error {
	name := corruptionMarkerName
	if disk.IsUnreadable(cause) {
		name = ioErrorMarkerName
	} else if !isCorrupt {
		return cause
	}
	s.markerLock.acquire()
	defer s.markerLock.release()
	if _, wasTried := s.markerErrors[name]; !wasTried {
		if s.markerErrors[name] = disk.WriteFile(s.options.FS, s.options.Directory, name, nil); s.markerErrors[name] != nil {
			s.options.Logger.Error("cannot schedule the repair of the fragment index", "error", s.markerErrors[name])
		}
	}
	if s.markerErrors[name] != nil {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrIndexDamaged, cause)
}

// resolveIOErrorMarker turns that marker into the one of a corrupt index if some of the index's files are unreadable. If
// all are, the drive has failed, and it changes nothing.
func (s *Store) resolveIOErrorMarker(directory string) error {
	fileSystem, markerPath := s.options.FS, s.getPath(ioErrorMarkerName)
	if _, err := fileSystem.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	var readErr error
	var readByteCount int64
	for _, name := range names {
		if name == pebbleLockName { // Closing it would release the lock.
			continue
		}
		byteCount, err := readWholeFile(fileSystem, fileSystem.PathJoin(directory, name))
		if readByteCount += byteCount; disk.IsUnreadable(err) {
			readErr = err
		}
	}
	switch {
	case readErr == nil:
		return fileSystem.Remove(markerPath)
	case readByteCount == 0:
		return readErr
	}
	return cmp.Or(fileSystem.Rename(markerPath, s.getPath(corruptionMarkerName)), disk.SyncDirectory(fileSystem, s.options.Directory))
}

func readWholeFile(fileSystem vfs.FS, path string) (byteCount int64, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
}

// removeCorruptIndex empties the index directory if the marker exists. It removes the marker last, so a crash repeats it.
// It always takes the lock, so that a directory in use fails here and does not count as damaged.
func (s *Store) removeCorruptIndex() (err error) {
	fileSystem, directory := s.options.FS, s.getPath("index")
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, pebbleLockName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := s.resolveIOErrorMarker(directory); err != nil {
		return err
	}
	if _, err := fileSystem.Stat(s.getPath(corruptionMarkerName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.options.Logger.Warn("rebuilding the corrupt fragment index from the log", "directory", s.options.Directory)
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if name != pebbleLockName {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(directory, name)))
		}
	}
	if err := errors.Join(err, disk.SyncDirectory(fileSystem, directory)); err != nil {
		return err
	}
	return errors.Join(fileSystem.Remove(s.getPath(corruptionMarkerName)), disk.SyncDirectory(fileSystem, s.options.Directory))
}

// findInvalidBlocks returns the blocks of a replayed record that fail verification. An erasure keeps the record's header.
func (s *Store) findInvalidBlocks(h recordHeader, position segmentlog.Position) (Bitmap, error) {
	buffer := getSlotBuffer(format.FragmentBlocks)
	defer slotBuffers.Put(buffer)
	valid, err := s.readLocation(h.key, location{position: position, stored: h.blocks, live: h.blocks}, *buffer, 0)
	return h.blocks.AndNot(valid), err
}

// findCorruptDuplicates returns those invalid blocks of a replayed record that pass verification at their current
// location. The record may be a duplicate that was erased, or may have decayed.
func (s *Store) findCorruptDuplicates(key Key, invalid Bitmap) (duplicates Bitmap, err error) {
	e, err := s.getEntry(key)
	if err != nil {
		return Bitmap{}, err
	}
	block := make([]byte, slotSize)
	for _, l := range e.locations {
		for index := range l.live.And(invalid).iterateIndices() {
			valid, err := s.readRun(key, l, index, 1, block)
			if err != nil {
				return Bitmap{}, err
			}
			duplicates = duplicates.Or(valid)
		}
	}
	return duplicates, nil
}
