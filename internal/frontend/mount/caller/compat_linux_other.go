//go:build linux && !amd64

package caller

// compatCalls is empty, so the calls of 32-bit programs are untraced.
var compatCalls map[uint64]uint64
