package fragment

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// flipIndexBits flips one bit in each index file whose name contains pattern, at sixteenths / 16 of its size.
func flipIndexBits(t *testing.T, memory *vfs.MemFS, pattern string, sixteenths int) {
	names, err := memory.List(testDirectory + "/index")
	require.NoError(t, err)
	for _, name := range names {
		if path := testDirectory + "/index/" + name; strings.Contains(name, pattern) {
			file, err := memory.Open(path)
			require.NoError(t, err)
			contents, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			contents[len(contents)*sixteenths/16] ^= 1
			writeSegment(t, memory, path, contents)
		}
	}
}

func TestCorruptIndexIsRebuiltFromLog(t *testing.T) {
	for sixteenths := range 16 {
		memory := vfs.NewMem()
		s := openStore(t, memory)
		var ranges []Range
		for id := range 200 {
			ranges = append(ranges, newRange(id, 0, 2))
		}
		mustPut(t, s, ranges...)
		require.NoError(t, s.Close())
		flipIndexBits(t, memory, ".sst", sixteenths)

		if damaged, err := Open(s.options); err == nil {
			_ = damaged.Scrub(t.Context())
			for _, r := range ranges {
				require.NotErrorIs(t, readBlocks(damaged, r), errWrongData)
			}
			_ = damaged.Close()
		}
		s = openStore(t, memory)
		requireReadable(t, s, ranges...)
		require.EqualValues(t, len(ranges), s.GetStats().FragmentCount)
		require.NoError(t, s.Close())
	}
}

func TestReplayKeepsGoodCopyBeforeBadDuplicate(t *testing.T) {
	memory := vfs.NewCrashableMem()
	s, r := openStore(t, memory), newRange(1, 0, 2)
	mustPut(t, s, r)
	parts := recordHeader{kind: moveRecord, key: r.Key(), blocks: r.Blocks()}.encode(generateBlocks(r), 0)
	clear(parts[2])
	_, err := s.log.Append(func(segmentlog.Position, error) {}, parts...)
	require.NoError(t, errors.Join(err, s.log.Sync()))
	s = openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, s.Compact(t.Context()))
	requireReadable(t, s, r)
}
