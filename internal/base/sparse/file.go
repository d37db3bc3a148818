package sparse

import (
	"io"
	"math"
	"os"
)

// Run is a hole, which may be empty, and the data after it. The last DataSize of a stream is unbounded.
type Run struct{ HoleSize, DataSize int64 }

// HoleSkipper is a reader that knows its holes.
type HoleSkipper interface {
	// SkipHole moves the position of the reader past the hole that is there.
	SkipHole() (Run, error)
}

// SkipFileHole implements HoleSkipper for a file. Only a regular one has holes.
func SkipFileHole(file *os.File) (Run, error) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		if position, err := file.Seek(0, io.SeekCurrent); err == nil {
			start, end := findData(file, position)
			_, err = file.Seek(start, io.SeekStart)
			return Run{HoleSize: start - position, DataSize: end - start}, err
		}
	}
	return Run{DataSize: math.MaxInt64}, nil
}
