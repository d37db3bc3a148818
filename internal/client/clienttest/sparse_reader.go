package clienttest

import (
	"io"
	"math"

	"github.com/blindfs/blindfs/internal/base/sparse"
)

// SparseReader is a stream of a hole, and then the bytes of Reader.
type SparseReader struct {
	io.Reader
	HoleSize int64
}

// SkipHole implements sparse.HoleSkipper.
func (r *SparseReader) SkipHole() (sparse.Run, error) {
	run := sparse.Run{HoleSize: r.HoleSize, DataSize: math.MaxInt64}
	r.HoleSize = 0
	return run, nil
}
