package segmentlog

import (
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/server/disk"
)

// renewPreallocation allocates Options.PreallocationBytes after tail, and in a spare for the next segment. If that
// fails, the log goes on with the space that it has, and the next batch tries again.
func (l *Log) renewPreallocation(tail Position) {
	size := l.options.PreallocationBytes
	if size == 0 || tail.Compare(l.renewalPosition) < 0 {
		return
	}
	offset := int64(tail.Offset)
	length := max(min(size, int64(l.options.SegmentSize)-offset), 1)
	if err := errors.Join(disk.Preallocate(l.active.file, offset, length), l.preallocateSpare()); err == nil || errors.Is(err, errors.ErrUnsupported) {
		l.renewalPosition = Position{Segment: tail.Segment, Offset: uint32(offset + size/2)}
	}
}

// preallocateSpare creates a spare if there is none, and preallocates the next one to be used.
func (l *Log) preallocateSpare() error {
	l.mutex.Lock()
	spare, exists := Segment{salt: rand.Uint32()}, len(l.spares) > 0
	if exists {
		spare = l.spares[0]
	}
	l.mutex.Unlock()
	file, err := l.options.FS.OpenReadWrite(l.getPath(spare)+spareSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !exists {
		l.mutex.Lock()
		l.spares = append(l.spares, spare)
		l.mutex.Unlock()
	}
	return errors.Join(disk.Preallocate(file, 0, l.options.PreallocationBytes), file.Close())
}
