package transfer

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSparseWriterKeepsContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	run := rapid.Custom(func(t *rapid.T) []byte {
		length := rapid.SampledFrom([]int{1, 4095, 4096, 4097, 8192}).Draw(t, "length")
		return bytes.Repeat([]byte{rapid.ByteRange(0, 1).Draw(t, "value")}, length)
	})
	writes := rapid.SliceOfN(rapid.SliceOfN(run, 0, 6), 1, 3)
	for seed := range 200 {
		file, err := os.Create(path)
		require.NoError(t, err)
		writer, expected := &sparseWriter{file: file, progress: &Progress{}}, []byte{}
		for _, runs := range writes.Example(seed) {
			data := bytes.Join(runs, nil)
			byteCount, err := writer.Write(data)
			require.NoError(t, err)
			require.Equal(t, len(data), byteCount)
			expected = append(expected, data...)
		}
		require.NoError(t, file.Truncate(int64(len(expected))))
		require.NoError(t, file.Close())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "seed %d", seed)
	}
}

func TestAliasesAreRefusedOnlyWhereTheyCollide(t *testing.T) {
	for _, names := range [][2]string{{"Readme", "README"}, {"\u00e9", "e\u0301"}} {
		directory := t.TempDir()
		detector := newAliasDetector(directory)
		require.NoError(t, detector.checkName(names[0]))
		isRefused := detector.checkName(names[1]) != nil
		for _, name := range names {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		}
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, map[bool]int{true: 1, false: 2}[isRefused])
	}
}

func TestAliasOfAnyEarlierNameIsRefused(t *testing.T) {
	detector := newAliasDetector(t.TempDir())
	detector.lstat = func(path string) (os.FileInfo, error) { // It ignores case, but distinguishes ß from ss.
		entries, err := os.ReadDir(filepath.Dir(path))
		for _, entry := range entries {
			if strings.EqualFold(entry.Name(), filepath.Base(path)) {
				return entry.Info()
			}
		}
		return nil, cmp.Or(err, os.ErrNotExist)
	}
	require.NoError(t, detector.checkName("Strasse"))
	require.NoError(t, detector.checkName("Straße"))
	require.ErrorContains(t, detector.checkName("straße"), `for "Straße"`)
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"", ".", "..", "../a", "a/b", "/a"} {
		require.Error(t, validateName(name), name)
	}
	require.NoError(t, validateName("..a b"))
}
