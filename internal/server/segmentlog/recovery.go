package segmentlog

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// recoverSegments lists the segments, seals those that a crash left unsealed, deletes spares and
// takes over the reserve files.
// The caller syncs the directory.
func (l *Log) recoverSegments() error {
	fileSystem := l.options.FS
	names, err := fileSystem.List(l.options.Directory)
	if err != nil {
		return err
	}
	// In this order a segment's sealed name precedes its active name.
	slices.Sort(names)
	l.tail = Position{Segment: 1}
	for _, name := range names {
		path := fileSystem.PathJoin(l.options.Directory, name)
		segment, isSegment := parseSegmentName(name)
		// A crash during a rename can leave both names on a file system without atomic renames.
		isDuplicate := isSegment && segment.Number < l.tail.Segment
		if isDuplicate || strings.HasSuffix(name, spareSuffix) {
			if err := l.removeFile(path); err != nil {
				return err
			}
			continue
		}
		if f, isReserve := parseReserveName(name); isReserve {
			if err := l.prepareReserveFile(f); err != nil && !disk.LacksSpace(err) && !disk.IsFileCorrupt(err) {
				return err
			}
		}
		if !isSegment {
			continue
		}
		l.tail.Segment = segment.Number + 1
		info, err := fileSystem.Stat(path)
		if err == nil {
			if segment.FileSize = info.Size(); !segment.sealed {
				segment, err = l.recoverSegment(segment)
			}
		}
		if err == nil {
			l.addSegment(segment)
		} else if !l.options.ToleratesUnreadablePages || !disk.IsFileCorrupt(err) { // Otherwise it counts as missing, and stays.
			return err
		}
	}
	return nil
}

// recoverSegment seals a segment at the start of its torn tail. It takes the largest durable size of any valid header,
// searching for the salt to get past damaged bytes, and verifies the records from there to the first invalid one. It
// writes those again (see rewriteRange), erases the tail and syncs the file. If an unreadable page may hide the true tail,
// the segment keeps its whole file.
func (l *Log) recoverSegment(segment Segment) (Segment, error) {
	file, err := l.options.FS.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return Segment{}, err
	}
	reader := &segmentReader{file: file, segment: segment, size: segment.FileSize, windowSize: scanWindowSize}
	if l.options.ToleratesUnreadablePages {
		reader.tolerateUnreadablePages()
	}
	syncedSize, tailOffset, err := reader.findTornTail()
	switch err = cmp.Or(err, reader.pages.checkDrive()); {
	case err != nil:
	case reader.pages.hasUnreadablePage(syncedSize, segment.FileSize):
		segment.Size, err = segment.FileSize, reader.rewriteReadablePages(file, syncedSize)
	default:
		segment.Size, err = tailOffset, rewriteRange(file, syncedSize, tailOffset)
	}
	if err == nil {
		segment, err = l.sealSegment(segment, file)
	}
	return segment, errors.Join(err, file.Close())
}

// rewriteRange makes the next sync write the bytes [start, end) of file. After a failed sync, Linux
// keeps the pages in its cache but marks them clean, so they can be readable and not on the disk.
func rewriteRange(file vfs.File, start, end int64) error {
	_, err := io.Copy(io.NewOffsetWriter(file, start), io.NewSectionReader(file, start, end-start))
	return err
}

// findTornTail returns the size that headers prove to have been synced, and the offset of the first
// invalid record after it. An invalid record before it is corruption, which reading it reports.
func (r *segmentReader) findTornTail() (syncedSize, tailOffset int64, err error) {
	err = r.scanHeaders(0, func(_ int64, h header) error {
		syncedSize = max(syncedSize, int64(h.durableSize))
		return nil
	})
	for offset := syncedSize; err == nil; {
		var payload []byte
		if payload, err = r.readRecord(offset); errors.Is(err, errcode.Corrupt) {
			return syncedSize, offset, nil
		}
		offset += HeaderSize + int64(len(payload))
	}
	return 0, 0, err
}
