package fragment

// A corrupt index stops the store. The next Open removes it, and so replays the whole log. That brings
// deleted blocks back as unconfirmed ones, like a crash does, and erased blocks as damaged ones.

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	// corruptionMarkerName is the file that tells Open to rebuild the index.
	corruptionMarkerName = "index-is-corrupt"
	pebbleLockName       = "LOCK"
)

// failIndex receives Pebble's background errors and its reports of corruption.
func (s *Store) failIndex(err error) {
	if pebble.IsCorruptionError(err) {
		s.recordCorruption()
	}
	s.Fail(err)
}

// isIndexDamage classifies an error of pebble.Open, which has no error value for many kinds of damage, such as an
// invalid OPTIONS file. So everything but a failed system call counts. A needless rebuild costs only time.
func isIndexDamage(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return !isSystemError && !errors.Is(err, disk.ErrAbandoned) || errors.Is(err, fs.ErrNotExist)
}

func (s *Store) recordCorruption() {
	s.corruptionOnce.Do(func() {
		if err := disk.WriteFile(s.options.FS, s.options.Directory, corruptionMarkerName, nil); err != nil {
			s.options.Logger.Error("cannot schedule the rebuild of the corrupt fragment index", "error", err)
		}
	})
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
