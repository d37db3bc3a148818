// Package tail prints the end of a file in a volume, and follows its name by polling.
//
// A size cannot show a truncation that regrowth has hidden. So each poll reads the last bytes that it
// has seen together with the new ones, from one generation, and compares them.
package tail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// windowBytes is how much a poll compares.
	windowBytes = 64 << 10
	// minKeptBytes of the window must be unchanged for a truncation to count as partial. A shorter
	// match can be a coincidence, such as the date at the start of a line.
	minKeptBytes = 4 << 10
	readBytes    = 1 << 20
)

// Follower prints what is appended to the file at a path.
type Follower struct {
	volume      *vfs.Volume
	path        string
	output      io.Writer
	reportEvent func(string)

	file *vfs.File
	id   [16]byte
	// window holds the bytes that preceded offset when they were read.
	window, buffer []byte
	offset         int64
}

// Start prints the last lineCount lines of one generation of the file at path. reportEvent receives a
// description of each later truncation, replacement and outage.
func Start(ctx context.Context, volume *vfs.Volume, path string, lineCount uint, output io.Writer, reportEvent func(string)) (*Follower, error) {
	f := &Follower{volume: volume, path: path, output: output, reportEvent: reportEvent, buffer: make([]byte, readBytes)}
	var err error
	if f.file, f.id, err = f.openFile(ctx); err != nil {
		return nil, err
	}
	if err := f.printLastLines(lineCount); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close releases the file.
func (f *Follower) Close() error { return f.file.Close() }

func (f *Follower) openFile(ctx context.Context) (file *vfs.File, id [16]byte, err error) {
	if file, err = f.volume.Open(ctx, f.path); err != nil {
		return nil, id, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, id, errors.Join(err, file.Close())
	}
	return file, info.Sys().(*vfs.Attributes).ID, nil
}

func (f *Follower) printLastLines(lineCount uint) error {
	snapshot, err := f.file.Pin()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	f.offset = snapshot.Size()
	byteCount, err := readAt(snapshot, f.buffer, max(0, f.offset-windowBytes))
	if err != nil {
		return err
	}
	f.window = bytes.Clone(f.buffer[:byteCount])
	start, err := findLastLines(snapshot, lineCount, f.buffer[:windowBytes])
	if err == nil {
		_, err = snapshot.WriteRangeTo(f.output, start, format.MaxFileSize)
	}
	return err
}

// findLastLines returns the offset of the last lineCount lines.
func findLastLines(snapshot *vfs.Snapshot, lineCount uint, buffer []byte) (int64, error) {
	if lineCount == 0 {
		return snapshot.Size(), nil
	}
	// The last byte belongs to the last line, even if it is a line break.
	for end := snapshot.Size() - 1; end > 0; {
		start := (end - 1) / int64(len(buffer)) * int64(len(buffer))
		if _, err := readAt(snapshot, buffer, start); err != nil {
			return 0, err
		}
		for ; end > start; end-- {
			if buffer[end-1-start] == '\n' {
				if lineCount--; lineCount == 0 {
					return end, nil
				}
			}
		}
	}
	return 0, nil
}

func readAt(source io.ReaderAt, buffer []byte, offset int64) (int, error) {
	byteCount, err := source.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, err
}

// Follow polls until ctx ends. It keeps polling while the name is missing or the cluster unavailable.
func (f *Follower) Follow(ctx context.Context, interval time.Duration) error {
	for hasReported := false; ; {
		if err := periodic.Sleep(ctx, interval); err != nil {
			return err
		}
		err := f.poll(ctx)
		isTransient := errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.Unavailable) ||
			errors.Is(err, errcode.Overloaded) || errors.Is(err, errcode.SessionExpired)
		if err != nil && (!isTransient || ctx.Err() != nil) {
			return err
		}
		if err != nil && !hasReported {
			f.reportEvent(fmt.Sprintf("%v; retrying", err))
		}
		hasReported = err != nil
	}
}

// poll resolves the name before it reads the old file, so it prints all that preceded a replacement.
func (f *Follower) poll(ctx context.Context) error {
	info, statErr := f.volume.Stat(ctx, f.path)
	if err := f.printNewBytes(); err != nil && !errors.Is(err, errcode.FileDeleted) {
		return err
	}
	if statErr != nil || info.Sys().(*vfs.Attributes).ID == f.id {
		return statErr
	}
	file, id, err := f.openFile(ctx)
	if err != nil {
		return err
	}
	f.file.Close()
	f.file, f.id, f.window, f.offset = file, id, nil, 0
	f.reportEvent("file was replaced; following the new file")
	return f.printNewBytes()
}

func (f *Follower) printNewBytes() error {
	for {
		windowOffset := f.offset - int64(len(f.window))
		byteCount, err := readAt(f.file, f.buffer, windowOffset)
		if err != nil {
			return err
		}
		data := f.buffer[:byteCount]
		if !bytes.HasPrefix(data, f.window) {
			f.rewindOffset(data)
			f.reportEvent(fmt.Sprintf("file was truncated or overwritten; continuing at offset %d", f.offset))
			continue
		}
		if _, err := f.output.Write(data[len(f.window):]); err != nil {
			return err
		}
		f.offset = windowOffset + int64(byteCount)
		f.window = append(f.window[:0], data[max(0, byteCount-windowBytes):]...)
		if byteCount < len(f.buffer) {
			return nil
		}
	}
}

// rewindOffset moves to the first line that differs between the window and data, which was read at the
// same offset. If too little is unchanged, it moves to the start of the file.
func (f *Follower) rewindOffset(data []byte) {
	keptBytes := 0
	for keptBytes < len(data) && data[keptBytes] == f.window[keptBytes] {
		keptBytes++
	}
	if keptBytes < minKeptBytes {
		f.window, f.offset = nil, 0
		return
	}
	if lineBreak := bytes.LastIndexByte(data[:keptBytes], '\n'); lineBreak >= minKeptBytes {
		keptBytes = lineBreak + 1
	}
	f.window, f.offset = f.window[:keptBytes], f.offset-int64(len(f.window)-keptBytes)
}
