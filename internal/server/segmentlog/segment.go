package segmentlog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// File names, with the segment's number, salt and size.
const (
	activeNameFormat = "%016x-%08x.active"
	sealedNameFormat = "%016x-%08x-%08x.sealed"
	spareSuffix      = ".spare"
)

// maxNameAttempts is the number of names that a rename tries on a full disk. A directory that is indexed by
// hash may need a new block for one name and have room for another.
const maxNameAttempts = 8

// Segment describes a segment file.
type Segment struct {
	Number uint64
	// Size is the size of the durable records, headers included.
	Size int64
	// FileSize is at least Size.
	FileSize int64
	// Recycled is set while the file can hold bytes of a removed segment after its records. Sealing
	// erases them.
	Recycled bool
	// RemovalTime is when that segment was removed, for a spare and while Recycled is set.
	RemovalTime time.Time
	// IsDamaged is set once Erase has met an unreadable page. Such a file is not recycled.
	IsDamaged bool

	sealed bool
	salt   uint32
	// nameVariant, unless it is 0, is a digit at the end of the sealed name.
	nameVariant int
	// allocatedSize is set while the segment is active and its file was a reserve file.
	allocatedSize int64
}

func (s Segment) getName() string {
	if s.nameVariant > 0 {
		return fmt.Sprintf(sealedNameFormat+"%d", s.Number, s.salt, s.Size, s.nameVariant)
	}
	if s.sealed {
		return fmt.Sprintf(sealedNameFormat, s.Number, s.salt, s.Size)
	}
	return fmt.Sprintf(activeNameFormat, s.Number, s.salt)
}

// parseSegmentName is the inverse of getName.
func parseSegmentName(name string) (Segment, bool) {
	var s Segment
	_, err := fmt.Sscanf(name, sealedNameFormat, &s.Number, &s.salt, &s.Size)
	if s.sealed = err == nil; !s.sealed {
		s = Segment{}
		_, err = fmt.Sscanf(name, activeNameFormat, &s.Number, &s.salt)
	} else if variant := int(name[len(name)-1]) - '0'; variant > 0 && variant < maxNameAttempts {
		s.nameVariant = variant
	}
	return s, err == nil && s.Size >= 0 && s.getName() == name
}

func (l *Log) getPath(s Segment) string {
	return l.options.FS.PathJoin(l.options.Directory, s.getName())
}

// ListSegments returns the segments in ascending order. The last one is the active segment. The
// callbacks of the records in the others have returned.
func (l *Log) ListSegments() []Segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.segments)
}

func (l *Log) getActiveSegment() Segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[len(l.segments)-1]
}

// findSegment returns the index of a segment in l.segments.
func (l *Log) findSegment(number uint64) (int, error) {
	if l.closed {
		return 0, l.newClosedError()
	}
	index, found := slices.BinarySearchFunc(l.segments, number, func(s Segment, number uint64) int { return cmp.Compare(s.Number, number) })
	if !found {
		return 0, errcode.New(errcode.NotFound, "segment %d of log %s", number, l.options.Directory)
	}
	return index, nil
}

// findSealedSegment is like findSegment, but refuses the active segment.
func (l *Log) findSealedSegment(number uint64) (int, error) {
	index, err := l.findSegment(number)
	if err == nil && index == len(l.segments)-1 {
		err = errcode.New(errcode.InvalidArgument, "segment %d of log %s is active", number, l.options.Directory)
	}
	return index, err
}

func (l *Log) addSegment(s Segment) {
	l.segments = append(l.segments, Segment{})
	l.updateLastSegment(s)
}

func (l *Log) updateLastSegment(s Segment) {
	last := &l.segments[len(l.segments)-1]
	l.usage.RecordBytes += s.Size - last.Size
	l.usage.FileBytes += s.FileSize - last.FileSize
	*last = s
}

// startSegment creates the active segment, from reserve if it is set or else from a spare if there is one,
// and syncs the directory.
func (l *Log) startSegment(number uint64, reserve *reserveFile) error {
	segment := Segment{Number: number, salt: rand.Uint32()}
	if reserve != nil {
		if err := l.renameToSegment(l.getReservePath(*reserve), &segment); err != nil {
			return err
		}
		segment.FileSize, segment.allocatedSize = reserve.fileSize, reserve.allocatedSize
		*reserve = reserveFile{}
	} else if spare, ok := l.takeSpare(); ok {
		if err := l.options.FS.Rename(l.getPath(spare)+spareSuffix, l.getPath(segment)); err != nil {
			return err
		}
		segment.FileSize, segment.Recycled, segment.RemovalTime = spare.FileSize, true, spare.RemovalTime
	}
	file, err := l.options.FS.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.addSegment(segment)
	l.active = newHandle(segment, file)
	l.mutex.Unlock()
	return l.directory.Sync()
}

// sealActiveSegment seals the active segment, if there is one. The caller syncs the directory.
func (l *Log) sealActiveSegment() error {
	if l.active == nil {
		return nil
	}
	segment, err := l.sealSegment(l.getActiveSegment(), l.active.file)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.updateLastSegment(segment)
	active := l.active
	l.active = nil
	l.mutex.Unlock()
	return active.release()
}

// sealSegment erases what follows the records of segment, syncs its file and renames it.
func (l *Log) sealSegment(segment Segment, file vfs.File) (Segment, error) {
	fileSize, err := eraseTail(file, segment.Size, segment.allocatedSize)
	if err != nil {
		return Segment{}, err
	}
	sealed := Segment{Number: segment.Number, Size: segment.Size, FileSize: fileSize, sealed: true, salt: segment.salt}
	err = l.renameToSegment(l.getPath(segment), &sealed)
	return sealed, err
}

// renameToSegment makes path the file of s, and changes the name of s if the directory has no room for it.
func (l *Log) renameToSegment(path string, s *Segment) error {
	for attempt := 1; ; attempt++ {
		if err := l.options.FS.Rename(path, l.getPath(*s)); !disk.LacksSpace(err) || attempt == maxNameAttempts {
			return err
		}
		if s.sealed {
			s.nameVariant = attempt
		} else {
			s.salt = rand.Uint32()
		}
	}
}
