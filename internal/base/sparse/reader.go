// Package sparse reads a stream in chunks and skips the holes of a local file.
//
// Holes are those that the operating system reports. Zeros are never turned into holes, because
// servers see holes and would learn where the plaintext is zero.
package sparse

import (
	"bytes"
	"io"
	"math"
	"os"
)

// Chunk is a run of data. The bytes between two chunks are a hole.
type Chunk struct {
	// Offset counts from the position at which reading began.
	Offset int64
	Data   []byte
	// IsLast is set if the stream ends after Data, which may then be empty.
	IsLast bool
}

// Reader splits a stream into chunks that do not cross a multiple of the chunk size.
type Reader struct {
	source    io.Reader
	chunkSize int64
	offset    int64
	// skipHole is nil if source has no holes.
	skipHole func() (Run, error)
}

// NewReader returns a Reader that starts at the current position of source. Only an *os.File or a HoleSkipper has
// holes: io.Seeker does not define SEEK_DATA, and a type that embeds a file may read other bytes than the file has.
func NewReader(source io.Reader, chunkSize int64) *Reader {
	reader := &Reader{source: source, chunkSize: chunkSize}
	switch source := source.(type) {
	case *os.File:
		reader.skipHole = func() (Run, error) { return SkipFileHole(source) }
	case HoleSkipper:
		reader.skipHole = source.SkipHole
	}
	return reader
}

// ReadChunk reads the next chunk into buffer, or into a new one if that is too small.
func (r *Reader) ReadChunk(buffer []byte) (Chunk, error) {
	dataSize := int64(math.MaxInt64)
	if r.skipHole != nil {
		run, err := r.skipHole()
		if err != nil {
			return Chunk{}, err
		}
		r.offset, dataSize = r.offset+run.HoleSize, run.DataSize
	}
	limit := min(dataSize, r.chunkSize-r.offset%r.chunkSize)

	// io.ReadFull would confuse the end of the stream with a source that fails with ErrUnexpectedEOF.
	data := bytes.NewBuffer(buffer[:0])
	byteCount, err := data.ReadFrom(io.LimitReader(r.source, limit))
	chunk := Chunk{Offset: r.offset, Data: data.Bytes(), IsLast: byteCount < limit}
	r.offset += byteCount
	return chunk, err
}
