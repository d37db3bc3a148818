//go:build !linux && !darwin

package sparse

import (
	"io"
	"math"
)

// findData reports no holes, since this system has no SEEK_DATA.
func findData(_ io.Seeker, position int64) (start, end int64) { return position, math.MaxInt64 }
