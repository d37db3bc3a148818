package fragment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const testDirectory = "store"

var testOperation = Operation{Session: 1, Slot: 2, Sequence: 3, Nonce: 4}

// openStore opens a store with small segments and a small cache, and closes it after the test.
func openStore(t testing.TB, fileSystem vfs.FS, configure ...func(*Options)) *Store {
	t.Helper()
	options := Options{FS: fileSystem, Directory: testDirectory, SegmentSize: 128 << 10, CacheBytes: 1 << 20}
	for _, apply := range configure {
		apply(&options)
	}
	s, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// newRange returns blocks of the test fragment with the given ID.
func newRange(id, first, count int) Range {
	r := Range{Group: uint32(id % 3), Volume: 1, FirstBlock: uint64(format.FragmentBlocks*(id%5) + first), BlockCount: uint32(count)}
	binary.BigEndian.PutUint64(r.WriteID[:], uint64(id)*0x9e3779b97f4a7c15)
	return r
}

// generateBlocks returns the contents of r, which are a function of each block's identity.
func generateBlocks(r Range) []byte {
	data := make([]byte, int(r.BlockCount)*format.SealedBlockSize)
	for index := range int(r.BlockCount) {
		random := rand.NewPCG(binary.BigEndian.Uint64(r.WriteID[:]), r.FirstBlock+uint64(index))
		pattern := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
		copy(getBlock(data, index), bytes.Repeat(pattern, format.SealedBlockSize/len(pattern)+1))
	}
	return data
}

func putBlocks(s *Store, r Range, useReserve bool) error {
	result := make(chan error, 1)
	s.Put(r, testOperation, generateBlocks(r), useReserve, func(err error) { result <- err })
	return <-result
}

func mustPut(t testing.TB, s *Store, ranges ...Range) {
	t.Helper()
	for _, r := range ranges {
		require.NoError(t, putBlocks(s, r, false))
	}
}

func mustApply(t testing.TB, s *Store, kind ChangeKind, ranges ...Range) {
	t.Helper()
	for _, r := range ranges {
		missing, err := s.Apply([]Change{{Kind: kind, Key: r.Key(), Blocks: r.Blocks()}})
		require.NoError(t, err)
		require.Empty(t, missing)
	}
}

// readBlocks reads r and fails with errWrongData if the store returns other contents.
func readBlocks(s *Store, r Range) error {
	data := make([]byte, int(r.BlockCount)*format.SealedBlockSize)
	if err := s.Read(r, data); err != nil {
		return err
	}
	if !bytes.Equal(data, generateBlocks(r)) {
		return errWrongData
	}
	return nil
}

var errWrongData = errors.New("read returned wrong data")

func requireReadable(t testing.TB, s *Store, ranges ...Range) {
	t.Helper()
	for _, r := range ranges {
		require.NoError(t, readBlocks(s, r), "%+v", r)
	}
}

// readLogFiles returns the contents of the log's files, spares included, by path.
func readLogFiles(t testing.TB, s *Store) map[string][]byte {
	t.Helper()
	names, err := s.options.FS.List(s.getPath("log"))
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		path := s.options.FS.PathJoin(s.getPath("log"), name)
		file, err := s.options.FS.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return readLogFiles(t, s) // A background task has renamed the file since the listing.
		}
		require.NoError(t, err)
		files[path], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

// isOnDisk reports whether a file holds the 16-byte pattern of the first block of r.
func isOnDisk(t testing.TB, s *Store, r Range) bool {
	t.Helper()
	for _, data := range readLogFiles(t, s) {
		if bytes.Contains(data, generateBlocks(r)[:16]) {
			return true
		}
	}
	return false
}

// flipBit damages the byte at offset from the start of the stored first block of r.
func flipBit(t testing.TB, s *Store, r Range, offset int) {
	t.Helper()
	for path, data := range readLogFiles(t, s) {
		if start := bytes.Index(data, generateBlocks(r)); start >= 0 && !strings.HasSuffix(path, ".spare") {
			file, err := s.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{data[start+offset] ^ 4}, int64(start+offset))
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
			return
		}
	}
	require.Fail(t, "block is not on the disk", "%+v", r)
}
