package content

import "github.com/blindfs/blindfs/internal/protocol/format"

func newPlaintext() []byte { return make([]byte, format.BlockSize) }

func getBlockIndex(offset int64) uint64 { return uint64(offset) / format.BlockSize }

func getBlockOffset(index uint64) int64 { return int64(index * format.BlockSize) }

// getTouchedBlocks returns the first and last block of a byte range that is not empty.
func getTouchedBlocks(offset int64, byteCount int) (first, last uint64) {
	return getBlockIndex(offset), getBlockIndex(offset + int64(byteCount) - 1)
}

// mayReachEdge reports whether a range that ends at offset end may reach the edge block, under a state that can be
// stale or nil. The caller then includes the block that contains offset end, even if the range has no byte in it.
// Otherwise a range that ends with the file would leave out the edge block exactly when the length is a multiple
// of the block size, and servers would learn that length.
func mayReachEdge(state *fileState, end int64) bool {
	return state == nil || getBlockIndex(end) >= state.getEdgeIndex()
}

// copyOverlap copies the bytes that two ranges of a file have in common.
func copyOverlap(destination []byte, destinationOffset int64, source []byte, sourceOffset int64) {
	start := max(destinationOffset, sourceOffset)
	if start-destinationOffset < int64(len(destination)) && start-sourceOffset < int64(len(source)) {
		copy(destination[start-destinationOffset:], source[start-sourceOffset:])
	}
}
