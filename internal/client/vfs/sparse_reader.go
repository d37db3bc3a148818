package vfs

import (
	"io"
	"math"

	"github.com/blindfs/blindfs/internal/base/sparse"
)

// sparseReader reads a snapshot for Volume.Put, which then keeps its holes.
type sparseReader struct {
	*io.SectionReader
	snapshot *Snapshot
	// dataEnd ends the run of data that SkipHole found last.
	dataEnd int64
}

// NewSparseReader returns a reader of snapshot for Volume.Put. It gets the bytes from source, which reads snapshot.
func NewSparseReader(snapshot *Snapshot, source io.ReaderAt) io.Reader {
	return &sparseReader{SectionReader: io.NewSectionReader(source, 0, snapshot.Size()), snapshot: snapshot}
}

// SkipHole implements sparse.HoleSkipper.
func (s *sparseReader) SkipHole() (run sparse.Run, err error) {
	position, _ := s.Seek(0, io.SeekCurrent)
	start := position
	if position >= s.dataEnd {
		if start, s.dataEnd, err = s.snapshot.FindData(position); err != nil {
			return run, err
		}
		if s.dataEnd > s.Size() {
			s.dataEnd = math.MaxInt64
		}
	}
	_, err = s.Seek(start, io.SeekStart)
	return sparse.Run{HoleSize: start - position, DataSize: s.dataEnd - start}, err
}
