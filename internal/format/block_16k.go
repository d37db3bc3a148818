//go:build block16k

package format

// BlockSize is the plaintext size of a block.
const BlockSize = 16384
