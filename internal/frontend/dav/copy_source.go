package dav

import (
	"io"
	"math"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/base/sparse"
	"github.com/blindfs/blindfs/internal/frontend/sdkextension"
)

// copySource reads a snapshot for Volume.Put, which then keeps its holes.
type copySource struct {
	*io.SectionReader
	volume   sdkextension.Volume
	snapshot *blindfs.Snapshot
	// dataEnd ends the run of data that SkipHole found last.
	dataEnd int64
}

func newCopySource(volume *blindfs.Volume, snapshot *blindfs.Snapshot) *copySource {
	reader := io.NewSectionReader(&download{snapshot: snapshot}, 0, snapshot.Size())
	return &copySource{SectionReader: reader, volume: sdkextension.ExtendVolume(volume), snapshot: snapshot}
}

// SkipHole implements sparse.HoleSkipper.
func (s *copySource) SkipHole() (run sparse.Run, err error) {
	position, _ := s.Seek(0, io.SeekCurrent)
	start := position
	if position >= s.dataEnd {
		if start, s.dataEnd, err = s.volume.FindData(s.snapshot, position); err != nil {
			return run, err
		}
		if s.dataEnd > s.Size() {
			s.dataEnd = math.MaxInt64
		}
	}
	_, err = s.Seek(start, io.SeekStart)
	return sparse.Run{HoleSize: start - position, DataSize: s.dataEnd - start}, err
}
