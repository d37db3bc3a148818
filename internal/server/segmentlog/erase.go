package segmentlog

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// ByteRange is a range of a segment file.
type ByteRange struct {
	Offset, Length int64
}

// GetPayloadRange returns the range of length bytes at offset of the payload of the record at p.
func (p Position) GetPayloadRange(offset, length int) ByteRange {
	return ByteRange{Offset: int64(p.Offset) + HeaderSize + int64(offset), Length: int64(length)}
}

// TruncatedError reports that the file of a segment has shrunk or disappeared since it was sealed or opened.
type TruncatedError struct {
	Segment uint64
	// FileSize is 0 for a missing file.
	FileSize int64
}

func (e *TruncatedError) Error() string {
	return fmt.Sprintf("the file of segment %d is missing or truncated to %d bytes", e.Segment, e.FileSize)
}

// Erase durably overwrites ranges of a sealed segment with zeros. The records then fail
// their checksums, so their other bytes are readable only by ReadAt and ScanSegment. The caller must
// not remove the segment during the call.
//
// It never creates or extends the file, since the zeros would hide the loss. It erases the bytes that
// exist, and returns a TruncatedError. It erases around unreadable pages, and returns an UnerasedError.
func (l *Log) Erase(number uint64, ranges []ByteRange) error {
	l.mutex.Lock()
	index, err := l.findSealedSegment(number)
	if err != nil {
		l.mutex.Unlock()
		return err
	}
	segment := l.segments[index]
	l.mutex.Unlock()
	for _, r := range ranges {
		if r.Offset < 0 || r.Length < 0 {
			return errcode.New(errcode.InvalidArgument, "range to erase has offset %d and length %d", r.Offset, r.Length)
		}
	}

	// If a crash undid the rename that sealed the segment, an erased record could start its torn tail.
	if err := l.directory.Sync(); err != nil {
		return err
	}
	info, err := l.options.FS.Stat(l.getPath(segment))
	if errors.Is(err, fs.ErrNotExist) {
		return &TruncatedError{Segment: number}
	}
	var file vfs.File
	if err == nil {
		file, err = l.options.FS.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified)
	}
	if disk.IsFileCorrupt(err) {
		return l.recordUnerasedRanges(number, ranges)
	} else if err != nil {
		return err
	}
	var unerased []ByteRange
	for _, r := range ranges {
		parts, err := eraseRange(file, r.Offset, min(r.Offset+r.Length, info.Size()))
		if unerased = append(unerased, parts...); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		return err
	}
	if err = l.recordUnerasedRanges(number, unerased); info.Size() < min(segment.Size, segment.FileSize) {
		return errors.Join(err, &TruncatedError{Segment: number, FileSize: info.Size()})
	}
	return err
}

// eraseTail durably erases the bytes of file from offset on, and returns the file's size. The file
// may have space allocated past its end, up to allocatedSize.
func eraseTail(file vfs.File, offset, allocatedSize int64) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	// A negligible tail is overwritten, which spares the file system a journal commit.
	if max(info.Size(), allocatedSize)-offset > offset/256 {
		if err := disk.Truncate(file, offset); err == nil {
			return offset, file.Sync()
		} else if !errors.Is(err, errors.ErrUnsupported) {
			return 0, err
		}
	}
	if err := writeZeros(file, offset, info.Size()); err != nil {
		return 0, err
	}
	return info.Size(), file.SyncData()
}

// zeros is never modified.
var zeros [256 << 10]byte

func writeZeros(file vfs.File, start, end int64) error {
	for ; start < end; start += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(end-start, int64(len(zeros)))], start); err != nil {
			return err
		}
	}
	return nil
}
