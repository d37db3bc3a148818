package seal

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

var (
	testKeys    = NewKeys(7, Key{2}, Key{3})
	testFile    = format.FileID{1}
	testWriteID = format.WriteID{2}
	testBlock   = bytes.Repeat([]byte("data"), format.BlockSize/4)
)

func sealTestBlock(keys *FileKeys) []byte {
	sealed := make([]byte, format.SealedBlockSize)
	keys.SealBlock(sealed, testBlock, 5, testWriteID)
	return sealed
}

func TestBlockOpensOnlyWhereItWasSealed(t *testing.T) {
	keys := testKeys.File(testFile)
	sealed, block := sealTestBlock(keys), make([]byte, format.BlockSize)
	require.NoError(t, keys.OpenBlock(block, sealed, 5, testWriteID))
	require.Equal(t, testBlock, block)

	for name, err := range map[string]error{
		"block index": keys.OpenBlock(block, sealed, 6, testWriteID),
		"write ID":    keys.OpenBlock(block, sealed, 5, format.WriteID{3}),
		"file":        testKeys.File(format.FileID{2}).OpenBlock(block, sealed, 5, testWriteID),
		"volume":      NewKeys(8, Key{2}, Key{3}).File(testFile).OpenBlock(block, sealed, 5, testWriteID),
		"key":         NewKeys(7, Key{2}, Key{4}).File(testFile).OpenBlock(block, sealed, 5, testWriteID),
		"truncated":   keys.OpenBlock(block, sealed[:len(sealed)-1], 5, testWriteID),
		"zeroed":      keys.OpenBlock(block, make([]byte, len(sealed)), 5, testWriteID),
	} {
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	keys := testKeys.File(testFile)
	sealed, block := sealTestBlock(keys), make([]byte, format.BlockSize)
	for index := range sealed {
		sealed[index] ^= 3 // in the last byte of the epoch field, this selects epoch 1
		require.Error(t, keys.OpenBlock(block, sealed, 5, testWriteID), "byte %d", index)
		require.False(t, bytes.Contains(block, []byte("data")), "byte %d", index)
		sealed[index] ^= 3
	}
}

// Two instances with the same keys and arguments stand for a cloned client.
func TestNoncesDoNotRepeat(t *testing.T) {
	nonces := map[string]bool{}
	for range 2 {
		keys := testKeys.File(testFile)
		for range 5000 {
			nonces[string(keys.SealLength(1, testWriteID)[epochSize:headerSize])] = true
		}
	}
	require.Len(t, nonces, 10000)
}

func TestSealedLengthHasFixedSize(t *testing.T) {
	keys := testKeys.File(testFile)
	for _, length := range []int64{0, 1, 4095, 4096, 4097, format.MaxFileSize} {
		sealed := keys.SealLength(length, testWriteID)
		require.Len(t, sealed, SealedLengthSize)
		actual, err := keys.OpenLength(sealed, format.GetBlockCount(length), testWriteID)
		require.NoError(t, err)
		require.Equal(t, length, actual)
	}
}

func TestNamesArePaddedAndScopedToTheirDirectory(t *testing.T) {
	directory, other := testKeys.File(format.RootID), testKeys.File(testFile)
	sizes := map[int]int{}
	for length := range MaxNameLength + 1 {
		name := strings.Repeat("\x00", length)
		sealed := directory.SealName(name, testFile)
		sizes[len(sealed)]++
		actual, err := directory.OpenName(sealed, testFile)
		require.NoError(t, err)
		require.Equal(t, name, actual)
		_, err = other.OpenName(sealed, testFile)
		require.ErrorIs(t, err, errcode.Corrupt)
		require.NotEqual(t, directory.HashName(name, 2), other.HashName(name, 2))
		require.NotEqual(t, directory.HashName(name, 1)[epochSize:], directory.HashName(name, 2)[epochSize:])
	}
	require.Equal(t, map[int]int{108: 64, 172: 64, 236: 64, 300: 64}, sizes)
}

func TestBlockPathDoesNotAllocate(t *testing.T) {
	keys := testKeys.File(testFile)
	sealed, block := sealTestBlock(keys), make([]byte, format.BlockSize)
	var err error
	require.Zero(t, testing.AllocsPerRun(1000, func() { keys.SealBlock(sealed, testBlock, 5, testWriteID) }))
	require.Zero(t, testing.AllocsPerRun(1000, func() { err = keys.OpenBlock(block, sealed, 5, testWriteID) }))
	require.NoError(t, err)
}

// FuzzOpen treats its input as a sealed value, which must not open, and as the plaintext of a name or
// length from a client with the key, which must not yield an invalid result.
func FuzzOpen(f *testing.F) {
	keys := testKeys.File(testFile)
	f.Add([]byte{})
	f.Add(keys.SealLength(5, testWriteID))
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 5})
	f.Add(make([]byte, namePadding))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, err := keys.OpenMessage(PurposeResult, input, nil)
		require.Error(t, err)
		if name, err := keys.OpenName(keys.SealMessage(purposeName, input, testFile[:]), testFile); err == nil {
			require.Len(t, name, int(input[0]))
		}
		context := encodeContentContext(1, testWriteID)
		if length, err := keys.OpenLength(keys.SealMessage(purposeLength, input, context[:]), 1, testWriteID); err == nil {
			require.Less(t, uint64(length), uint64(format.BlockSize))
		}
	})
}

func BenchmarkSealBlock(b *testing.B) {
	keys := testKeys.File(testFile)
	sealed := sealTestBlock(keys)
	b.SetBytes(format.BlockSize)
	for b.Loop() {
		keys.SealBlock(sealed, testBlock, 5, testWriteID)
	}
}

func BenchmarkOpenBlock(b *testing.B) {
	keys := testKeys.File(testFile)
	sealed, block := sealTestBlock(keys), make([]byte, format.BlockSize)
	b.SetBytes(format.BlockSize)
	for b.Loop() {
		if err := keys.OpenBlock(block, sealed, 5, testWriteID); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDeriveFileKeys(b *testing.B) {
	for b.Loop() {
		testKeys.File(testFile)
	}
}
