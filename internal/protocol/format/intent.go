package format

const (
	// MaxIntentBlocks bounds the extent of an intent, which a metadata server may have to copy.
	MaxIntentBlocks = 64
	// MaxVerdicts bounds the verdicts or confirmed write IDs of one request.
	MaxVerdicts = 256
)

// FitsIntent reports whether an extent is one fragment that is small enough for an intent.
func FitsIntent(firstBlock uint64, blockCount uint32) bool {
	return blockCount <= MaxIntentBlocks && firstBlock%FragmentBlocks+uint64(blockCount) <= FragmentBlocks
}
