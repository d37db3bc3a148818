// Package segmentlog is an append-only log of checksummed records in numbered segment files. It
// stores both the Raft log and the fragments. docs/storage-format.md gives the byte layout.
//
// Append copies a record into a batch. One writer goroutine writes and syncs a batch at a time and
// then runs its callbacks, so the records that arrive during a sync share the next one.
//
// Invariants:
//   - A record is acknowledged only after it and every earlier record are durable. After a failed
//     write or sync, nothing is acknowledged until the caller calls Resume.
//   - A crash keeps a prefix of the records, whichever unsynced pages reach the disk.
//   - A segment is written once. It is then sealed by a rename that puts its length in the file
//     name, so only the unsealed segment can have a torn tail, and damage elsewhere is corruption.
//   - Every record carries the random salt of its segment, so the previous contents of a recycled
//     file are never taken for records.
//
// All methods are safe for concurrent use.
package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	// MaxRecordSize is the size limit of a record's payload.
	MaxRecordSize = 64 << 20
	// MaxSegmentSize is the limit of Options.SegmentSize.
	MaxSegmentSize = 1 << 30

	defaultSegmentSize     = 16 << 20
	defaultMaxPendingBytes = 32 << 20
	maxOpenFiles           = 512
)

// Position is the address of a record. The zero value is before every record.
type Position struct {
	Segment uint64
	Offset  uint32
}

// Compare orders positions as their records were appended.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Segment, other.Segment), cmp.Compare(p.Offset, other.Offset))
}

func (p Position) String() string { return fmt.Sprintf("segment %d offset %d", p.Segment, p.Offset) }

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentSize is the size at which a new segment starts. A larger record gets a segment of its
	// own. The default is 16 MiB.
	SegmentSize int
	// MaxPendingBytes is the amount of unsynced data at which Append blocks. The default is 32 MiB.
	MaxPendingBytes int
	// MaxSpareSegments is the number of removed segment files that are kept for recycling.
	MaxSpareSegments int
	// PreallocationBytes, if set, keeps disk space allocated for at least half this many bytes of further
	// records, which no other program can then take. It must not exceed SegmentSize.
	PreallocationBytes int64
	// MinSegment is the least number of a new segment. A caller that stores positions sets it, so that
	// they are not reused if segment files are lost.
	MinSegment uint64
	// ToleratesUnreadablePages lets Open go on after a bad sector or a corrupt inode. The caller then reads the log with
	// SalvageSegment, and must accept records after a torn one.
	ToleratesUnreadablePages bool
	// Executor, if set, runs the callbacks instead of the writer goroutine, and a write starts only at the end of its
	// turn. It must outlast the log, and must not call a method that waits.
	Executor *executor.Executor
}

// Usage is the size of a log.
type Usage struct {
	// RecordBytes is the size of the durable records, headers included.
	RecordBytes int64
	// PendingBytes is the size of the records that are not durable yet.
	PendingBytes int64
	// FileBytes is the size of the segment files.
	FileBytes int64
	// SpareBytes is the size of the files that are kept for recycling.
	SpareBytes int64
	// ReserveFileBytes is the space that is allocated in unused reserve files.
	ReserveFileBytes int64
	// ReservedTailBytes is the room in the reserve file that records go to, if any.
	ReservedTailBytes int64
}

// Log is an open log.
type Log struct {
	options   Options
	directory vfs.File
	stopped   chan struct{} // closed when the writer goroutine has returned
	// renewalPosition is where the writer goroutine preallocates again.
	renewalPosition Position
	// submitHook runs submitBatches. It is nil without Options.Executor.
	submitHook *executor.Hook

	mutex       failstop.Mutex // never held during I/O
	batchQueued sync.Cond
	// undeliveredCount is the number of finished batches whose callbacks have not returned.
	undeliveredCount int
	batchDone        sync.Cond
	queue            []*batch
	freeBatches      []*batch
	tail             Position  // of the next record
	segments         []Segment // ascending
	spares           []Segment
	active           *handle // the unsealed segment; only the writer goroutine replaces it
	handles          *simplelru.LRU[uint64, *handle]
	usage            Usage
	pendingBytes     atomic.Int64 // changed with the mutex held
	err              error
	closed           bool

	reserveFiles []reserveFile // by ascending size
	// reservedTailEnd is the usable size of the tail's segment if that is a reserve file, and else 0.
	reservedTailEnd int64
	// grownSegmentCount is the number of segments at which growDirectory acts again.
	grownSegmentCount int
}

// Open opens or creates the log in options.Directory and drops its torn tail. New records go to a
// new segment. The caller ensures that no other Log uses the directory.
func Open(options Options) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, defaultMaxPendingBytes)
	if options.SegmentSize < 0 || options.SegmentSize > MaxSegmentSize || options.MaxPendingBytes < 0 {
		return nil, errcode.New(errcode.InvalidArgument, "SegmentSize is %d and MaxPendingBytes is %d, expected 0 to %d and at least 0",
			options.SegmentSize, options.MaxPendingBytes, MaxSegmentSize)
	}
	handles, err := simplelru.NewLRU[uint64, *handle](maxOpenFiles, nil)
	if err != nil {
		return nil, err
	}
	if err := disk.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create log directory %s: %w", options.Directory, err)
	}
	directory, err := options.FS.OpenDir(options.Directory)
	if err != nil {
		return nil, err
	}
	l := &Log{options: options, directory: directory, handles: handles, stopped: make(chan struct{})}
	l.batchQueued.L, l.batchDone.L = &l.mutex, &l.mutex
	if options.Executor != nil {
		l.submitHook = options.Executor.NewHook(l.submitBatches)
	}
	if err = l.recoverSegments(); err == nil {
		l.tail.Segment = max(l.tail.Segment, options.MinSegment)
		err = l.startSegment(l.tail.Segment, nil)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", options.Directory, err), l.closeFiles())
	}
	go l.runWriter()
	return l, nil
}

// Append adds one record, the concatenation of parts, which it copies. It blocks only while
// MaxPendingBytes are pending.
//
// Unless Append returns an error, done is called once the record is durable or has failed. done may
// be nil. Callbacks run on one goroutine in log order, so they must not wait for the log.
func (l *Log) Append(done func(Position, error), parts ...[]byte) (Position, error) {
	return l.appendRecord(done, parts, true)
}

// IsBacklogged reports whether Append would block.
func (l *Log) IsBacklogged() bool { return l.pendingBytes.Load() >= int64(l.options.MaxPendingBytes) }

// AppendWithoutWaiting is Append for a caller that has checked IsBacklogged.
func (l *Log) AppendWithoutWaiting(done func(Position, error), parts ...[]byte) (Position, error) {
	return l.appendRecord(done, parts, false)
}

func (l *Log) appendRecord(done func(Position, error), parts [][]byte, canWait bool) (Position, error) {
	var length int
	var checksum uint32
	for _, part := range parts {
		length += len(part)
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	if length == 0 {
		return Position{}, errcode.New(errcode.InvalidArgument, "record is empty")
	}
	if length > MaxRecordSize {
		return Position{}, errcode.New(errcode.TooLarge, "record has %d bytes, expected at most %d", length, MaxRecordSize)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for canWait && l.checkWritable() == nil && l.IsBacklogged() {
		l.batchDone.Wait()
	}
	if err := l.checkWritable(); err != nil {
		return Position{}, err
	}
	if l.tail.Offset > 0 && int(l.tail.Offset)+HeaderSize+length > l.options.SegmentSize {
		l.advanceSegment()
	}
	return l.queueRecord(done, header{length: uint32(length), payloadChecksum: checksum}, parts), nil
}

// Sync waits until every earlier record is durable and its callback has returned.
func (l *Log) Sync() error {
	return l.waitForWriter(func() {})
}

// Rotate is like Sync, and also seals the active segment.
func (l *Log) Rotate() error {
	return l.waitForWriter(l.advanceSegment)
}

// Resume makes a failed log writable again, for example after a full disk. It discards the records
// that failed and continues in a new segment. It does nothing to a log that has not failed.
func (l *Log) Resume() error {
	return l.waitForWriter(func() {
		if l.err != nil {
			l.err = nil
			l.advanceSegment()
		}
	})
}

// waitForWriter calls prepare under the mutex, then waits until the writer has reached the tail.
func (l *Log) waitForWriter(prepare func()) error {
	result := make(chan error, 1)
	l.mutex.Lock()
	prepare()
	if err := l.checkWritable(); err != nil {
		result <- err
	} else {
		b := l.getTailBatch()
		b.callbacks = append(b.callbacks, callback{done: func(_ Position, err error) { result <- err }})
	}
	l.mutex.Unlock()
	l.submitBatches()
	return <-result
}

// Err returns the I/O error that has stopped the log, if any.
func (l *Log) Err() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

// GetUsage returns the size of the log.
func (l *Log) GetUsage() Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.usage
	usage.PendingBytes, usage.ReservedTailBytes = l.pendingBytes.Load(), l.getReservedTailBytes()
	return usage
}

// Close makes the pending records durable, seals the active segment and closes the files.
func (l *Log) Close() error {
	l.mutex.Lock()
	wasClosed := l.closed
	l.closed = true
	l.batchQueued.Signal()
	l.batchDone.Broadcast()
	l.mutex.Unlock()
	<-l.stopped
	if wasClosed {
		return nil
	}
	err := l.Err()
	if err == nil {
		err = l.sealActiveSegment()
	}
	if err == nil {
		err = l.directory.Sync()
	}
	return errors.Join(err, l.closeFiles())
}

func (l *Log) checkWritable() error {
	if l.closed {
		return l.newClosedError()
	}
	return l.err
}

func (l *Log) newClosedError() error {
	return errcode.New(errcode.Closed, "log %s", l.options.Directory)
}

func (l *Log) advanceSegment() {
	l.tail, l.reservedTailEnd = Position{Segment: l.tail.Segment + 1}, 0
}
