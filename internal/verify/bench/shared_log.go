package bench

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// checkpointOperationCount is the length of history at which a log gets a checkpoint.
	checkpointOperationCount = 16384
	// checkpointMargin keeps checkpoints below the lengths that truncates choose.
	checkpointMargin = 256 << 10
)

// sharedLog is a file that many clients append to and truncate, with the history of those operations.
//
// A checkpoint verifies a prefix that can no longer change, keeps its checksum and drops its
// history. No checkpoint can pass the length of a truncate whose outcome is unknown.
type sharedLog struct {
	path string

	mutex         sync.Mutex
	clock         tick
	newestStart   tick  // of an acknowledged operation
	size          int64 // after the operation that was acknowledged last
	truncateLimit int64 // no new truncate goes below it
	inFlight      map[tick]logOperation
	finished      []logOperation

	// Only checkpoint and verify use these, one call at a time.
	verifiedSize     int64
	verifiedChecksum uint32
	keptCount        int // operations that the last checkpoint could not drop; the next waits for twice as many
	hasFailed        bool
}

func newSharedLog(path string) *sharedLog {
	creation := logOperation{isTruncate: true, started: 1, acknowledged: 2}
	return &sharedLog{path: path, clock: 2, newestStart: 1, inFlight: map[tick]logOperation{}, finished: []logOperation{creation}}
}

// append fills buffer from p and appends it.
func (l *sharedLog) append(ctx context.Context, volume Volume, p pattern, buffer []byte) error {
	l.mutex.Lock()
	operation := l.begin(logOperation{pattern: p, length: int64(len(buffer))})
	l.mutex.Unlock()
	offset, err := volume.Append(ctx, l.path, p.fill(buffer, 0))
	if err == nil {
		operation.offset = offset
	}
	l.end(operation, err)
	return err
}

// truncate sets the size to an unaligned length near the last known size plus delta.
func (l *sharedLog) truncate(ctx context.Context, volume Volume, delta int64) error {
	l.mutex.Lock()
	operation := l.begin(logOperation{isTruncate: true, offset: makeUnaligned(max(l.size+delta, l.truncateLimit))})
	l.mutex.Unlock()
	err := volume.Truncate(ctx, l.path, operation.offset)
	l.end(operation, err)
	return err
}

// begin registers operation. The caller holds the mutex.
func (l *sharedLog) begin(operation logOperation) logOperation {
	l.clock++
	operation.started, operation.acknowledged, operation.horizon = l.clock, never, l.newestStart
	l.inFlight[operation.started] = operation
	return operation
}

func (l *sharedLog) end(operation logOperation, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.inFlight, operation.started)
	if err == nil {
		l.clock++
		operation.acknowledged = l.clock
		l.newestStart = max(l.newestStart, operation.started)
		l.size = operation.getResultingSize()
	}
	l.finished = append(l.finished, operation)
}

// checkpoint verifies and forgets a prefix of the log if its history has at least minOperationCount
// operations. The prefix ends with an append that nothing can have removed and that was acknowledged
// before every operation in flight started, so all operations that shaped the prefix are known.
func (l *sharedLog) checkpoint(ctx context.Context, volume Volume, minOperationCount int) error {
	l.mutex.Lock()
	if len(l.finished) < max(minOperationCount, 2*l.keptCount) || l.hasFailed {
		l.mutex.Unlock()
		return nil
	}
	// The limit keeps the truncates that start from now on out of the prefix.
	l.truncateLimit = max(l.truncateLimit, l.size-checkpointMargin)
	limit, finishedCount, oldestStart := l.truncateLimit, len(l.finished), l.clock+1
	operations := slices.Clone(l.finished)
	for _, operation := range l.inFlight {
		oldestStart = min(oldestStart, operation.started)
		if operation.isTruncate {
			operations = append(operations, operation)
		}
	}
	l.mutex.Unlock()

	history := newLogHistory(operations, l.verifiedSize)
	end := history.findAnchor(limit, oldestStart)
	if end == l.verifiedSize {
		l.keptCount = finishedCount
		return nil
	}
	if err := l.verifyRange(ctx, volume, history, end, false); err != nil {
		return err
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	remainder := getRemainder(operations[:finishedCount], end, oldestStart)
	l.finished, l.keptCount = append(remainder, l.finished[finishedCount:]...), len(remainder)
	return nil
}

// verify checks the size and every byte. No operation may be in flight.
func (l *sharedLog) verify(ctx context.Context, volume Volume) (byteCount int64, err error) {
	if l.hasFailed {
		return 0, nil // A checkpoint has reported the wrong answer.
	}
	size, err := volume.GetSize(ctx, l.path)
	if err != nil {
		return 0, err
	}
	if size < l.verifiedSize {
		return 0, newWrongAnswer("log %v: size is %d, expected at least %d", l.path, size, l.verifiedSize)
	}
	var checksum uint32
	buffer := make([]byte, min(chunkSize, l.verifiedSize))
	for offset := int64(0); offset < l.verifiedSize; offset += chunkSize {
		chunk := buffer[:min(chunkSize, l.verifiedSize-offset)]
		if err := l.readFull(ctx, volume, chunk, offset); err != nil {
			return 0, err
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, chunk)
	}
	if checksum != l.verifiedChecksum {
		return 0, newWrongAnswer("log %v: the first %d bytes changed after they were verified", l.path, l.verifiedSize)
	}
	history := newLogHistory(l.finished, l.verifiedSize)
	if !history.isPossibleSize(size, l.newestStart) {
		return 0, newWrongAnswer("log %v: size is %d, which no operation that can be the last one produces", l.path, size)
	}
	return size, l.verifyRange(ctx, volume, history, size, true)
}

// verifyRange checks the log from verifiedSize to end against history, and advances verifiedSize.
func (l *sharedLog) verifyRange(ctx context.Context, volume Volume, history *logHistory, end int64, isFinal bool) error {
	content := make([]byte, end-l.verifiedSize)
	for start := 0; start < len(content); start += chunkSize {
		if err := l.readFull(ctx, volume, content[start:min(start+chunkSize, len(content))], l.verifiedSize+int64(start)); err != nil {
			l.hasFailed = isWrongAnswer(err)
			return err
		}
	}
	if err := history.check(content, isFinal); err != nil {
		l.hasFailed = true
		return newWrongAnswer("log %v: %v", l.path, err)
	}
	l.verifiedSize = end
	l.verifiedChecksum = crc32.Update(l.verifiedChecksum, crc32.IEEETable, content)
	return nil
}

func (l *sharedLog) readFull(ctx context.Context, volume Volume, buffer []byte, offset int64) error {
	byteCount, err := volume.ReadAt(ctx, l.path, buffer, offset)
	if err == nil && byteCount != len(buffer) {
		return newWrongAnswer("log %v: read at offset %d returned %d bytes, expected %d", l.path, offset, byteCount, len(buffer))
	}
	return err
}

// makeUnaligned returns offset, plus one if it is a multiple of the block size.
func makeUnaligned(offset int64) int64 {
	if offset%format.BlockSize == 0 {
		return offset + 1
	}
	return offset
}
