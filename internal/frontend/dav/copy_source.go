package dav

import (
	"io"
	"math"

	"github.com/blindfs/blindfs/internal/base/sparse"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

// copySource reads a snapshot for Volume.Put, which then keeps its holes.
type copySource struct {
	*io.SectionReader
	snapshot *vfs.Snapshot
	// dataEnd ends the run of data that SkipHole found last.
	dataEnd int64
}

func newCopySource(snapshot *vfs.Snapshot) *copySource {
	reader := io.NewSectionReader(&download{snapshot: snapshot}, 0, snapshot.Size())
	return &copySource{SectionReader: reader, snapshot: snapshot}
}

// SkipHole implements sparse.HoleSkipper.
func (s *copySource) SkipHole() (run sparse.Run, err error) {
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
