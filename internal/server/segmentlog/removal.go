package segmentlog

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/server/disk"
)

// A file is recycled if it has at least SegmentSize / minSpareDivisor bytes. That includes the segments of a
// log that Rotate always seals early.
const minSpareDivisor = 8

// Remove durably removes sealed segments. A crash during the call keeps any subset of them.
func (l *Log) Remove(numbers ...uint64) error {
	var spares []Segment
	for _, number := range numbers {
		segment, spareCount, err := l.detachSegment(number)
		if err != nil {
			return err
		}
		path := l.getPath(segment)
		if !segment.IsDamaged && spareCount+len(spares) < l.options.MaxSpareSegments && segment.FileSize >= int64(l.options.SegmentSize/minSpareDivisor) {
			if err = l.options.FS.Rename(path, path+spareSuffix); err == nil {
				segment.RemovalTime = time.Now()
				spares = append(spares, segment)
			}
		} else {
			err = l.removeFile(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.IsFileCorrupt(err) {
			return err
		}
	}
	// A spare must not be overwritten while a crash could restore its old name.
	if err := l.directory.Sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, spare := range spares {
		l.spares = append(l.spares, spare)
		l.usage.SpareBytes += spare.FileSize
	}
	return nil
}

// removeFile leaves a corrupt file, which only a repair of the file system can remove.
func (l *Log) removeFile(path string) error {
	if err := l.options.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) && !disk.IsFileCorrupt(err) {
		return err
	}
	return nil
}

// detachSegment hides a sealed segment from readers.
func (l *Log) detachSegment(number uint64) (segment Segment, spareCount int, err error) {
	l.mutex.Lock()
	index, err := l.findSealedSegment(number)
	if err != nil {
		l.mutex.Unlock()
		return Segment{}, 0, err
	}
	segment, spareCount = l.segments[index], len(l.spares)
	l.segments = slices.Delete(l.segments, index, index+1)
	l.usage.RecordBytes -= segment.Size
	l.usage.FileBytes -= segment.FileSize
	cached, _ := l.handles.Peek(number)
	l.handles.Remove(number)
	l.mutex.Unlock()
	return segment, spareCount, cached.release()
}

// RemoveBefore removes the sealed segments below number, oldest first, so that a crash leaves no gap.
func (l *Log) RemoveBefore(number uint64) error {
	segments := l.ListSegments()
	for _, segment := range segments[:len(segments)-1] {
		if segment.Number >= number {
			break
		}
		if err := l.Remove(segment.Number); err != nil {
			return err
		}
	}
	return nil
}

// ReleaseSpares deletes the files that are kept for recycling.
func (l *Log) ReleaseSpares() error { return l.TrimSpares(0, 0) }

// TrimSpares deletes the oldest spares, until at most maxCount remain and all are younger than maxAge.
func (l *Log) TrimSpares(maxCount int, maxAge time.Duration) error {
	spare, ok := l.takeSurplusSpare(maxCount, maxAge)
	if !ok {
		return nil
	}
	for ; ok; spare, ok = l.takeSurplusSpare(maxCount, maxAge) {
		if err := l.options.FS.Remove(l.getPath(spare) + spareSuffix); err != nil {
			return err
		}
	}
	return l.directory.Sync()
}

func (l *Log) takeSpare() (Segment, bool) { return l.takeSurplusSpare(0, 0) }

// takeSurplusSpare takes the oldest spare, if there are more than maxCount or its age is at least maxAge.
func (l *Log) takeSurplusSpare(maxCount int, maxAge time.Duration) (Segment, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) == 0 || len(l.spares) <= maxCount && time.Since(l.spares[0].RemovalTime) < maxAge {
		return Segment{}, false
	}
	spare := l.spares[0]
	l.spares = l.spares[1:]
	l.usage.SpareBytes -= spare.FileSize
	return spare, true
}
