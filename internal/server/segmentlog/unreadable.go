package segmentlog

// An unreadable page is damage to its own bytes, and may become readable again. So a log with
// Options.ToleratesUnreadablePages reads around it, and never truncates or overwrites other bytes because of it. A drive
// that fails as a whole shows in the number of such pages, and gets an error.

import (
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	// maxUnreadablePages is the limit for one scan. The kernel can fail a whole folio of 512 pages for one sector.
	maxUnreadablePages = 1024
	// maxUnreadableStartPages is the limit for a scan that reads nothing else.
	maxUnreadableStartPages = 32
)

// pageReader is a file whose unreadable pages read as zeros.
type pageReader struct {
	file io.ReaderAt
	// unreadablePages has the page numbers in ascending order. They are not read again.
	unreadablePages []int64
	// ioErrorCount counts those of them that a failing drive could explain, and ioError is the last such error.
	ioErrorCount int
	ioError      error
	hasReadData  bool
}

// ReadAt implements io.ReaderAt.
func (p *pageReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	end := offset + int64(len(buffer))
	if !p.hasUnreadablePage(offset, end) {
		if count, err = p.file.ReadAt(buffer, offset); !disk.IsUnreadable(err) {
			p.hasReadData = p.hasReadData || count > 0
			return count, err
		}
	}
	for start := offset; start < end; start = (start/pageSize + 1) * pageSize {
		part := buffer[start-offset : min((start/pageSize+1)*pageSize, end)-offset]
		if count, err := p.readPage(part, start); err != nil {
			return int(start-offset) + count, err
		}
	}
	return len(buffer), nil
}

// readPage reads a part of one page.
func (p *pageReader) readPage(part []byte, offset int64) (int, error) {
	index, isKnown := slices.BinarySearch(p.unreadablePages, offset/pageSize)
	if !isKnown {
		count, err := p.file.ReadAt(part, offset)
		if !disk.IsUnreadable(err) {
			p.hasReadData = p.hasReadData || count > 0
			return count, err
		}
		p.unreadablePages = slices.Insert(p.unreadablePages, index, offset/pageSize)
		if !disk.IsFileCorrupt(err) {
			p.ioErrorCount, p.ioError = p.ioErrorCount+1, err
		}
		if p.ioErrorCount > maxUnreadablePages {
			return 0, p.checkDrive()
		}
	}
	clear(part)
	return len(part), nil
}

// hasUnreadablePage reports whether a page that was found unreadable overlaps [start, end). It accepts a nil reader.
func (p *pageReader) hasUnreadablePage(start, end int64) bool {
	if p == nil {
		return false
	}
	index, _ := slices.BinarySearch(p.unreadablePages, start/pageSize)
	return start < end && index < len(p.unreadablePages) && p.unreadablePages[index]*pageSize < end
}

// checkDrive fails if bad sectors do not explain the reads so far. It accepts a nil reader.
func (p *pageReader) checkDrive() error {
	if p == nil || p.ioErrorCount <= maxUnreadableStartPages || p.hasReadData && p.ioErrorCount <= maxUnreadablePages {
		return nil
	}
	return fmt.Errorf("%d pages of one segment are unreadable, so the drive has failed: %w", p.ioErrorCount, p.ioError)
}

// tolerateUnreadablePages must precede the first read.
func (r *segmentReader) tolerateUnreadablePages() {
	r.pages = &pageReader{file: r.file}
	r.file = r.pages
}

// SalvageSegment is ScanSegment for a segment that may have unreadable pages. Among the calls of visit, it calls visitGap
// with each range in which they may hide records. It ends at endOffset.
func (l *Log) SalvageSegment(from Position, endOffset int64, prefixSize int, visit func(Position, []byte) error, visitGap func(ByteRange) error) error {
	nextOffset, hasOpened := int64(from.Offset), false
	err := l.useReader(from.Segment, scanWindowSize, func(r *segmentReader) error {
		r.tolerateUnreadablePages()
		r.size, hasOpened = min(r.size, endOffset), true
		skipTo := func(offset int64) error {
			if !r.pages.hasUnreadablePage(nextOffset, offset) {
				return nil
			}
			return visitGap(ByteRange{Offset: nextOffset, Length: offset - nextOffset})
		}
		err := r.scanHeaders(nextOffset, func(offset int64, h header) error {
			prefix, err := r.readBytes(offset+HeaderSize, min(prefixSize, int(h.length)))
			if err != nil || r.pages.hasUnreadablePage(offset, offset+HeaderSize+int64(len(prefix))) {
				return err
			}
			if err := skipTo(offset); err != nil {
				return err
			}
			nextOffset = offset + h.getRecordSize()
			return visit(r.getPosition(offset), prefix)
		})
		if err == nil {
			err = r.pages.checkDrive()
		}
		if err != nil {
			return err
		}
		return skipTo(r.size)
	})
	if !hasOpened && disk.IsFileCorrupt(err) {
		return visitGap(ByteRange{Offset: nextOffset, Length: endOffset - nextOffset})
	}
	return err
}

// rewriteReadablePages is rewriteRange for the pages from start to the end of the file that can be read.
func (r *segmentReader) rewriteReadablePages(file vfs.File, start int64) error {
	for offset := start / pageSize * pageSize; offset < r.size; offset += pageSize {
		page, err := r.readBytes(offset, pageSize)
		if err == nil && !r.pages.hasUnreadablePage(offset, offset+pageSize) {
			_, err = file.WriteAt(page, offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// UnerasedError lists what Erase has left of its ranges, because the other bytes of their pages are unreadable.
type UnerasedError struct {
	Segment uint64
	Ranges  []ByteRange
}

func (e *UnerasedError) Error() string {
	return fmt.Sprintf("%d ranges of segment %d are in unreadable pages", len(e.Ranges), e.Segment)
}

// eraseRange overwrites [start, end) with zeros. The kernel must read a page to write a part of it, so it returns the
// parts that can be neither written nor read. Any other failed write is an error.
func eraseRange(file vfs.File, start, end int64) (unerased []ByteRange, err error) {
	if err := writeZeros(file, start, end); !disk.IsUnreadable(err) {
		return nil, err
	}
	alignedStart := min(roundUpToPage(start), end)
	alignedEnd := max(end/pageSize*pageSize, alignedStart)
	for _, part := range []ByteRange{{start, alignedStart - start}, {alignedStart, alignedEnd - alignedStart}, {alignedEnd, end - alignedEnd}} {
		if writeZeros(file, part.Offset, part.Offset+part.Length) == nil {
			continue
		}
		if _, err := io.Copy(io.Discard, io.NewSectionReader(file, part.Offset, part.Length)); disk.IsUnreadable(err) {
			unerased = append(unerased, part)
		} else if err := writeZeros(file, part.Offset, part.Offset+part.Length); err != nil { // The fault may have passed just now.
			return nil, err
		}
	}
	return unerased, nil
}

// recordUnerasedRanges returns the error of Erase for ranges, if there are any.
func (l *Log) recordUnerasedRanges(number uint64, ranges []ByteRange) error {
	if len(ranges) == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, err := l.findSegment(number); err == nil {
		l.segments[index].IsDamaged = true
	}
	return &UnerasedError{Segment: number, Ranges: ranges}
}
