package fragment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

func FuzzBitmapRuns(f *testing.F) {
	f.Add(uint64(0), uint64(0), uint64(0), uint64(0))
	f.Add(^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0))
	f.Add(uint64(0xf<<60|5), uint64(3), uint64(0x5555555555555555), uint64(1<<63))
	f.Fuzz(func(t *testing.T, a, b, c, d uint64) {
		bitmap := Bitmap{a, b, c, d}
		var rebuilt Bitmap
		for first, count := range bitmap.Runs() {
			require.False(t, first > 0 && bitmap.Has(first-1), "run at %d is not maximal", first)
			for index := range count {
				rebuilt.Set(first + index)
			}
		}
		require.Equal(t, bitmap, rebuilt)
		require.Equal(t, bitmap, (&decoder{data: appendRuns(nil, bitmap)}).readRuns())
	})
}

func FuzzDecodeEntry(f *testing.F) {
	valid := appendEntry(nil, &entry{
		locations:   []location{{position: segmentlog.Position{Segment: 300, Offset: 70000}, stored: NewBitmap(0, format.FragmentBlocks), live: NewBitmap(3, 70)}},
		unconfirmed: NewBitmap(4, 1), damaged: NewBitmap(255, 1), operation: testOperation, putTime: 5,
	})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := decodeEntry(data)
		if err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
			require.NotEqual(t, valid, data)
			return
		}
		decoded, err := decodeEntry(appendEntry(nil, &e))
		require.NoError(t, err)
		require.Equal(t, e, decoded)
	})
}

func FuzzDecodeRecordHeader(f *testing.F) {
	r := newRange(1, 3, 2)
	valid := recordHeader{kind: putRecord, key: r.Key(), blocks: r.Blocks(), operation: testOperation}.encode(generateBlocks(r), 3)[0]
	f.Add(valid)
	f.Add(valid[1:])
	window := make([]byte, windowBytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, ok := decodeRecordHeader(data); ok {
			require.Equal(t, data[:recordHeaderSize], h.encode(window, 0)[0])
		} else {
			require.False(t, bytes.HasPrefix(data, valid))
		}
	})
}
