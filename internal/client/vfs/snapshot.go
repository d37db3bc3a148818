package vfs

import (
	"context"
	"io"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Snapshot reads one generation of a file, whatever is written, truncated or removed meanwhile.
// Servers keep that generation's data until the Snapshot is closed or the client's session ends.
type Snapshot struct {
	ctx    context.Context
	path   string
	pinned *content.Pin
	handle *namespace.Handle
}

// Pin returns a Snapshot of the current generation.
func (f *File) Pin() (_ *Snapshot, err error) {
	defer wrapPathError(f.ctx, "pin", f.path, &err)
	if err := f.checkReadable(); err != nil {
		return nil, err
	}
	pinned, err := pinAndCheckLocks(f.ctx, f.tree, f.id)
	if err != nil {
		return nil, err
	}
	return &Snapshot{ctx: f.ctx, path: f.path, pinned: pinned, handle: f.tree.Open(f.id)}, nil
}

// Size returns the length of the file at the pinned generation.
func (s *Snapshot) Size() int64 { return s.pinned.Info().Size }

// Generation returns the pinned generation.
func (s *Snapshot) Generation() uint64 { return s.pinned.Info().GetPlaintextGeneration() }

// ReadAt implements [io.ReaderAt].
func (s *Snapshot) ReadAt(buffer []byte, offset int64) (_ int, err error) {
	defer wrapPathError(s.ctx, "read", s.path, &err)
	byteCount, err := s.pinned.ReadAt(s.ctx, buffer, offset)
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

// WriteTo implements [io.WriterTo].
func (s *Snapshot) WriteTo(writer io.Writer) (int64, error) {
	return s.WriteRangeTo(writer, 0, format.MaxFileSize)
}

// WriteRangeTo is like WriteTo for at most length bytes from offset on.
func (s *Snapshot) WriteRangeTo(writer io.Writer, offset, length int64) (_ int64, err error) {
	defer wrapPathError(s.ctx, "read", s.path, &err)
	return copyRange(s.ctx, s.pinned, writer, offset, length)
}

// FindData returns the next run of stored blocks from offset on. The last run ends after the size.
func (s *Snapshot) FindData(offset int64) (start, end int64, err error) {
	defer wrapPathError(s.ctx, "seek", s.path, &err)
	return content.FindData(s.ctx, s.pinned, offset)
}

// Close releases the generation.
func (s *Snapshot) Close() error {
	s.handle.Close()
	return s.pinned.Close()
}
