package segmentlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkAppendAndSync measures the latency of one writer, on new and on recycled files.
func BenchmarkAppendAndSync(b *testing.B) {
	for _, size := range []int{128, 4 << 10, 1 << 20} {
		for _, spareCount := range []int{0, 2} {
			b.Run(fmt.Sprintf("bytes=%d/spares=%d", size, spareCount), func(b *testing.B) {
				l, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), SegmentSize: 4 << 20, MaxSpareSegments: spareCount})
				require.NoError(b, err)
				defer l.Close()
				payload := make([]byte, size)
				b.SetBytes(int64(size))
				for b.Loop() {
					position, err := l.Append(nil, payload)
					require.NoError(b, err)
					require.NoError(b, l.Sync())
					require.NoError(b, l.RemoveBefore(position.Segment))
				}
			})
		}
	}
}
