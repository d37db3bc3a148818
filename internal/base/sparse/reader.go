// Package sparse reads a stream in chunks and skips the holes of a local file.
//
// Holes are those that the operating system reports. Zeros are never turned into holes, because
// servers see holes and would learn where the plaintext is zero.
package sparse

import (
	"bytes"
	"io"
	"io/fs"
	"math"
)

// seekableFile is implemented by *os.File and by types that embed it.
type seekableFile interface {
	fs.File
	io.Seeker
}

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
	// file is source, if that is a regular file. start is its position at offset 0.
	file  seekableFile
	start int64
}

// NewReader returns a Reader that starts at the current position of source.
func NewReader(source io.Reader, chunkSize int64) *Reader {
	reader := &Reader{source: source, chunkSize: chunkSize}
	if file, ok := source.(seekableFile); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if start, err := file.Seek(0, io.SeekCurrent); err == nil {
				reader.file, reader.start = file, start
			}
		}
	}
	return reader
}

// ReadChunk reads the next chunk into buffer, or into a new one if that is too small.
func (r *Reader) ReadChunk(buffer []byte) (Chunk, error) {
	dataSize := int64(math.MaxInt64)
	if r.file != nil {
		dataStart, dataEnd := findData(r.file, r.start+r.offset)
		if _, err := r.file.Seek(dataStart, io.SeekStart); err != nil {
			return Chunk{}, err
		}
		r.offset, dataSize = dataStart-r.start, dataEnd-dataStart
	}
	limit := min(dataSize, r.chunkSize-r.offset%r.chunkSize)

	// io.ReadFull would confuse the end of the stream with a source that fails with ErrUnexpectedEOF.
	data := bytes.NewBuffer(buffer[:0])
	byteCount, err := data.ReadFrom(io.LimitReader(r.source, limit))
	chunk := Chunk{Offset: r.offset, Data: data.Bytes(), IsLast: byteCount < limit}
	r.offset += byteCount
	return chunk, err
}
