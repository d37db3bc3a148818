//go:build linux || darwin

package sparse

import (
	"errors"
	"io"
	"math"

	"golang.org/x/sys/unix"
)

// findData returns the first range at or after position that is not a hole. It moves the position
// of file. The last range is unbounded, so that only a read decides where the file ends.
func findData(file io.Seeker, position int64) (start, end int64) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return position, math.MaxInt64
	}
	start, err = file.Seek(position, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return max(position, size), math.MaxInt64
	}
	if err != nil || start < position {
		return position, math.MaxInt64
	}
	if end, err = file.Seek(start, unix.SEEK_HOLE); err != nil || end <= start || end >= size {
		return start, math.MaxInt64
	}
	return start, end
}
