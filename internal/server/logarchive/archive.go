// Package logarchive keeps committed Raft entries on disk for replicas that lag. Its unit is the run:
// consecutive entries of one group in one record of a segment log, so that a group is read without the others.
//
// Invariants:
//   - The runs of a group have no gap. A run that does not continue them replaces them.
//   - The archive is a cache, because a snapshot can replace it. After a failed write it deletes its files.
//   - It takes 48 bytes of memory per run. Creating it reads nothing: the first call builds the index.
//
// All methods are safe for concurrent use.
package logarchive

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// Range identifies the entries (After, Last] of a group.
type Range struct {
	Group       uint32
	After, Last uint64
}

// header precedes the data of a run in its record.
type header struct {
	Range
	ByteCount   uint32
	UnixSeconds int64
}

var headerSize = binary.Size(header{})

func decodeHeader(record []byte) (h header, err error) {
	if _, err := binary.Decode(record, binary.LittleEndian, &h); err != nil || h.After >= h.Last {
		return header{}, errcode.New(errcode.Corrupt, "a record of the log archive has no valid header")
	}
	return h, nil
}

type run struct {
	after, last uint64
	position    segmentlog.Position
	// startOffset and endOffset count the bytes of the group's runs before and through this one.
	startOffset, endOffset int64
}

// Archive holds the runs of all groups of a server.
type Archive struct {
	options segmentlog.Options
	// semaphore guards the fields below. It is held during I/O.
	semaphore chan struct{}
	log       *segmentlog.Log // nil before the first call and after an error
	runs      map[uint32][]run
	// creationTimes holds the time of each segment's first run.
	creationTimes map[uint64]time.Time
}

// New returns the archive in options.Directory.
func New(options segmentlog.Options) *Archive {
	return &Archive{options: options, semaphore: make(chan struct{}, 1)}
}

// runExclusively calls use with the log open. An error deletes the archive, and the next call starts an empty one.
func (a *Archive) runExclusively(use func() error) (err error) {
	a.semaphore <- struct{}{}
	defer func() { <-a.semaphore }()
	if a.log == nil {
		err = a.openLog()
	}
	if err == nil {
		err = use()
	}
	if err != nil {
		_ = a.closeLog() // It repeats the error.
		return errors.Join(err, a.options.FS.RemoveAll(a.options.Directory))
	}
	return nil
}

func (a *Archive) openLog() (err error) {
	if a.log, err = segmentlog.Open(a.options); err != nil {
		return err
	}
	a.runs, a.creationTimes = map[uint32][]run{}, map[uint64]time.Time{}
	for _, segment := range a.log.ListSegments() {
		// These headers are not verified. ReadRun notices a damaged one.
		err := a.log.ScanSegment(segmentlog.Position{Segment: segment.Number}, headerSize, func(position segmentlog.Position, prefix []byte) error {
			h, err := decodeHeader(prefix)
			if err == nil {
				a.indexRun(h, position)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) closeLog() error {
	log := a.log
	if a.log = nil; log == nil {
		return nil
	}
	return log.Close()
}

// Close releases the files. No call may follow or overlap it.
func (a *Archive) Close() error { return a.closeLog() }

func (a *Archive) indexRun(h header, position segmentlog.Position) {
	runs, offset := a.runs[h.Group], int64(0)
	if len(runs) > 0 && runs[len(runs)-1].last == h.After {
		offset = runs[len(runs)-1].endOffset
	} else {
		runs = nil
	}
	a.runs[h.Group] = append(runs, run{h.After, h.Last, position, offset, offset + int64(h.ByteCount)})
	if _, isKnown := a.creationTimes[position.Segment]; !isKnown {
		a.creationTimes[position.Segment] = time.Unix(h.UnixSeconds, 0)
	}
}

// listRunsAfter returns the runs of group that have entries above index.
func (a *Archive) listRunsAfter(group uint32, index uint64) []run {
	runs := a.runs[group]
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].last > index }):]
}

// Writer adds runs during a call of Write.
type Writer struct{ archive *Archive }

// Write calls write, and makes the runs that it appends durable.
func (a *Archive) Write(write func(Writer) error) error {
	return a.runExclusively(func() error {
		if err := write(Writer{a}); err != nil || a.log.GetUsage().PendingBytes == 0 {
			return errors.Join(err, a.log.Err())
		}
		return a.log.Sync()
	})
}

// GetLastIndex returns the index of the last archived entry of group, or 0.
func (w Writer) GetLastIndex(group uint32) uint64 {
	if runs := w.archive.runs[group]; len(runs) > 0 {
		return runs[len(runs)-1].last
	}
	return 0
}

// AppendRun copies data, which encodes the given entries.
func (w Writer) AppendRun(entries Range, data []byte) error {
	h := header{Range: entries, ByteCount: uint32(len(data)), UnixSeconds: time.Now().Unix()}
	prefix, err := binary.Append(nil, binary.LittleEndian, h)
	if err != nil {
		return err
	}
	position, err := w.archive.log.Append(nil, prefix, data)
	if err == nil {
		w.archive.indexRun(h, position)
	}
	return err
}

// ReadRun returns the data of the first run with entries above index, and the size of the group's runs from
// that one on. The error is NotFound if there is no such run.
func (a *Archive) ReadRun(group uint32, index uint64) (data []byte, remainingBytes int64, err error) {
	var log *segmentlog.Log
	var found run
	err = a.runExclusively(func() error {
		if runs := a.listRunsAfter(group, index); len(runs) > 0 {
			log, found, remainingBytes = a.log, runs[0], runs[len(runs)-1].endOffset-runs[0].startOffset
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	if log == nil {
		return nil, 0, errcode.New(errcode.NotFound, "no entry of group %d above index %d is archived", group, index)
	}
	record, err := log.ReadRecord(found.position)
	if err != nil {
		return nil, 0, err
	}
	return record[headerSize:], remainingBytes, nil
}

// Limits says what Trim keeps.
type Limits struct {
	// ReleasedIndices holds, by group, the index up to which no entry is needed.
	ReleasedIndices map[uint32]uint64
	MaxAge          time.Duration
	MaxBytes        int64
	// FreeBytes is how much more of the disk the archive may use. If it is negative, the archive shrinks by that much.
	FreeBytes int64
}

// Trim removes the oldest segments while they are not needed or exceed a limit, and returns the size of the others.
func (a *Archive) Trim(limits Limits) (byteCount int64, err error) {
	err = a.runExclusively(func() error {
		firstNeeded := uint64(math.MaxUint64)
		for group := range a.runs {
			if runs := a.listRunsAfter(group, limits.ReleasedIndices[group]); len(runs) > 0 {
				firstNeeded = min(firstNeeded, runs[0].position.Segment)
			}
		}
		byteCount = a.log.GetUsage().RecordBytes
		maxBytes, firstKept := min(limits.MaxBytes, byteCount+limits.FreeBytes), uint64(0)
		segments := a.log.ListSegments()
		active := segments[len(segments)-1]
		for _, segment := range segments {
			// The absolute value keeps a clock that was set back from extending the age.
			isExpired := time.Since(a.creationTimes[segment.Number]).Abs() >= limits.MaxAge
			if segment.Number >= firstNeeded && !isExpired && byteCount <= maxBytes || segment == active && active.Size == 0 {
				break
			}
			firstKept, byteCount = segment.Number+1, byteCount-segment.Size
			delete(a.creationTimes, segment.Number)
		}
		for group, runs := range a.runs {
			if removedCount := sort.Search(len(runs), func(i int) bool { return runs[i].position.Segment >= firstKept }); removedCount > 0 {
				a.runs[group] = slices.Clone(runs[removedCount:])
			}
		}
		if firstKept > active.Number {
			if err := a.log.Rotate(); err != nil {
				return err
			}
		}
		return a.log.RemoveBefore(firstKept)
	})
	return byteCount, err
}
