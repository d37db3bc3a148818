package fragment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// flipIndexBits flips one bit in each index file whose name contains pattern, at fraction of its size.
func flipIndexBits(t *testing.T, memory *vfs.MemFS, pattern string, fraction float64) {
	names, err := memory.List(testDirectory + "/index")
	require.NoError(t, err)
	for _, name := range names {
		if path := testDirectory + "/index/" + name; strings.Contains(name, pattern) {
			file, err := memory.Open(path)
			require.NoError(t, err)
			contents, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			contents[int(float64(len(contents))*fraction)] ^= 1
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
		flipIndexBits(t, memory, ".sst", float64(sixteenths)/16)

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

func TestRebuiltIndexDoesNotListErasedBlocksAsLive(t *testing.T) {
	memory := vfs.NewMem()
	s, r := openStore(t, memory), newRange(1, 0, 1)
	parts := recordHeader{kind: putRecord, key: r.Key(), blocks: r.Blocks()}.encode(generateBlocks(r), 0)
	clear(parts[len(parts)-1])
	_, err := s.log.Append(func(segmentlog.Position, error) {}, parts...)
	require.NoError(t, errors.Join(err, s.log.Sync(), s.Close()))
	writeSegment(t, memory, s.getPath(corruptionMarkerName), nil)

	s = openStore(t, memory)
	info, err := s.GetInfo(r.Key())
	require.NoError(t, err)
	require.Zero(t, info.Live)
	mustPut(t, s, r)
	requireReadable(t, s, r)
}

func TestIndexWithMissingOrTruncatedFileIsRebuilt(t *testing.T) {
	for _, pattern := range []string{".sst", "MANIFEST-", "OPTIONS-", "marker.format-version."} {
		for _, isMissing := range []bool{false, true} {
			t.Run(fmt.Sprint(pattern, " missing=", isMissing), func(t *testing.T) {
				memory := vfs.NewMem()
				s, r := openStore(t, memory), newRange(1, 0, 2)
				mustPut(t, s, r)
				require.NoError(t, s.Close())
				names, err := memory.List(s.getPath("index"))
				require.NoError(t, err)
				for _, name := range names {
					if path := testDirectory + "/index/" + name; strings.HasPrefix(name, pattern) || strings.HasSuffix(name, pattern) {
						if writeSegment(t, memory, path, nil); isMissing {
							require.NoError(t, memory.Remove(path))
						}
					}
				}
				if damaged, err := Open(s.options); err == nil {
					_ = damaged.Close()
				}
				requireReadable(t, openStore(t, memory), r)
			})
		}
	}
}

func TestIndexWithDamagedOptionsIsRebuilt(t *testing.T) {
	const positionCount = 128
	intact := vfs.NewCrashableMem()
	s, r := openStore(t, intact), newRange(1, 0, 2)
	mustPut(t, s, r)
	require.NoError(t, s.Close())
	refusalCount := 0
	for position := range positionCount {
		options, memory := s.options, intact.CrashClone(vfs.CrashCloneCfg{})
		options.FS = memory
		flipIndexBits(t, memory, "OPTIONS-", float64(position)/positionCount)
		if damaged, err := Open(options); err == nil {
			require.NoError(t, damaged.Close())
		} else {
			refusalCount++
		}
		reopened := openStore(t, memory)
		requireReadable(t, reopened, r)
		require.NoError(t, reopened.Close())
	}
	require.Positive(t, refusalCount, "expected a flipped bit that Pebble refuses")
}

func TestIndexInUseIsNotRebuilt(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, memory)
	_, err := Open(s.options)
	require.Error(t, err)
	_, err = memory.Stat(s.getPath(corruptionMarkerName))
	require.ErrorIs(t, err, fs.ErrNotExist)
}
