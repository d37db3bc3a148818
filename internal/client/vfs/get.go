package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// HoleWriter is a destination that can skip the holes of a sparse file, which are then not read.
type HoleWriter interface {
	io.Writer
	// WriteHole has the effect of writing size zeros.
	WriteHole(size int64) error
}

// ReadFile returns the contents of one generation of a file.
func (v *Volume) ReadFile(ctx context.Context, path string) ([]byte, error) {
	var contents bytes.Buffer
	if _, err := v.Get(ctx, path, &contents); err != nil {
		return nil, err
	}
	return contents.Bytes(), nil
}

// Get copies one generation of a file to writer and returns the number of bytes written.
func (v *Volume) Get(ctx context.Context, path string, writer io.Writer) (_ int64, err error) {
	defer wrapPathError(ctx, "get", path, &err)
	source, err := v.resolveRegular(ctx, path)
	if err != nil {
		return 0, err
	}
	return v.getResolved(ctx, source, writer)
}

func (v *Volume) getResolved(ctx context.Context, source namespace.Info, writer io.Writer) (int64, error) {
	handle := v.tree.Open(source.ID)
	defer handle.Close()

	// One read that reaches the end of the file needs no pin.
	if paddedSize := content.GetPaddedSize(source.Size); paddedSize <= content.ChunkSize {
		buffer := make([]byte, paddedSize)
		byteCount, err := v.tree.ReadAt(ctx, source.ID, buffer, 0)
		if err == nil {
			err = v.tree.CheckLocks(ctx, source.ID)
		}
		if err != nil {
			return 0, err
		}
		if byteCount < len(buffer) {
			byteCount, err = writer.Write(buffer[:byteCount])
			return int64(byteCount), err
		}
	}
	return pinAndCopy(ctx, v.tree, source.ID, writer, 0)
}

// pinAndCheckLocks pins the current generation of a file, and fails if the file's locks were lost before that.
func pinAndCheckLocks(ctx context.Context, tree *client.Volume, id format.FileID) (*content.Pin, error) {
	pinned, err := tree.Pin(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := tree.CheckLocks(ctx, id); err != nil {
		pinned.Close()
		return nil, err
	}
	return pinned, nil
}

// pinAndCopy copies the current generation of a file from offset on. A suspended process loses its
// pin and its calls in flight, so an interrupted copy that has made progress resumes under a new pin.
func pinAndCopy(ctx context.Context, tree *client.Volume, id format.FileID, writer io.Writer, offset int64) (writtenBytes int64, err error) {
	snapshot, err := pinAndCheckLocks(ctx, tree, id)
	if err != nil {
		return 0, err
	}
	for generation := snapshot.Info().GetPlaintextGeneration(); snapshot.Info().GetPlaintextGeneration() == generation; {
		byteCount, err := copyRange(ctx, snapshot, writer, offset+writtenBytes, format.MaxFileSize)
		snapshot.Close()
		writtenBytes += byteCount
		if byteCount == 0 || !isInterruptedRead(err) {
			return writtenBytes, err
		}
		if snapshot, err = tree.Pin(ctx, id); errors.Is(err, errcode.FileDeleted) {
			return writtenBytes, errGenerationLost
		} else if err != nil {
			return writtenBytes, err
		}
	}
	snapshot.Close()
	return writtenBytes, errGenerationLost
}

var errGenerationLost = errcode.New(errcode.SessionExpired, "the file changed while this client was suspended or disconnected, so the copy cannot resume")

// readError distinguishes a failure of the source of copyRange from one of its writer.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

func isInterruptedRead(err error) bool {
	return errors.As(err, &readError{}) && (errors.Is(err, errcode.SessionExpired) || errors.Is(err, errcode.Unavailable))
}

// chunkRead is a read that runs ahead of the writer. data and err are valid once done is closed.
type chunkRead struct {
	data []byte
	err  error
	done chan struct{}
	// holeSize is the number of zeros that precede data.
	holeSize int64
}

// copyRange reads chunks in parallel and writes them in order, on the caller's goroutine.
func copyRange(ctx context.Context, snapshot *content.Pin, writer io.Writer, offset, length int64) (writtenBytes int64, err error) {
	if offset < 0 || length < 0 {
		return 0, errcode.New(errcode.InvalidArgument, "offset %d or length %d is negative", offset, length)
	}
	end := offset + min(length, content.GetPaddedSize(snapshot.Info().Size)-offset)

	holeWriter, skipsHoles := writer.(HoleWriter)
	skipsHoles = skipsHoles && snapshot.Info().StoredBlockCount < snapshot.Info().BlockCount

	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []*chunkRead
	var spare []byte
	for offset < end || len(queue) > 0 {
		if offset < end && len(queue) < content.TransferConcurrency {
			var holeSize int64
			if skipsHoles {
				if holeSize, err = content.MeasureHole(ctx, snapshot, offset, end); err != nil {
					return writtenBytes, readError{err}
				}
				offset += holeSize
			}
			start, size := offset, min(end-offset, content.ChunkSize-offset%content.ChunkSize)
			if int64(cap(spare)) < size {
				spare = make([]byte, size)
			}
			read := &chunkRead{data: spare[:size], done: make(chan struct{}), holeSize: holeSize}
			readers.Go(func() {
				defer close(read.done)
				byteCount, err := snapshot.ReadAt(ctx, read.data, start)
				read.data, read.err = read.data[:byteCount], err
			})
			queue, spare, offset = append(queue, read), nil, offset+size
			continue
		}

		read := queue[0]
		<-read.done
		if read.err != nil {
			return writtenBytes, readError{read.err}
		}
		if read.holeSize > 0 {
			if err := holeWriter.WriteHole(read.holeSize); err != nil {
				return writtenBytes, err
			}
			writtenBytes += read.holeSize
		}
		byteCount, err := writer.Write(read.data)
		writtenBytes += int64(byteCount)
		if err != nil {
			return writtenBytes, err
		}
		queue, spare = queue[1:], read.data
	}
	return writtenBytes, nil
}

// GetFile is Get, and describes the file that it has copied.
func (v *Volume) GetFile(ctx context.Context, path string, writer io.Writer) (_ fs.FileInfo, err error) {
	defer wrapPathError(ctx, "get", path, &err)
	source, err := v.resolveRegular(ctx, path)
	if err == nil {
		_, err = v.getResolved(ctx, source, writer)
	}
	return newFileInfo(path, source), err
}

// CopyIncomplete is content.Store.CopyIncomplete for the file at path, which Open refuses with DataMissing.
func (v *Volume) CopyIncomplete(ctx context.Context, path string, writer io.Writer, offset, length int64) (err error) {
	defer wrapPathError(ctx, "read", path, &err)
	source, err := v.resolveExisting(ctx, path, followSymlink)
	if err = cmp.Or(err, checkRegular(source.info.Mode)); err != nil {
		return err
	}
	err = v.tree.CopyIncomplete(ctx, source.info.ID, writer, offset, length)
	if errors.Is(err, errcode.FileDeleted) && source.info.CheckContents() != nil {
		return errcode.New(errcode.DataMissing, "only the name of the file remains")
	}
	return err
}
