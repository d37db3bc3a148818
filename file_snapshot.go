package blindfs

import (
	"io"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// Snapshot reads one generation of a file, whatever is written, truncated or removed meanwhile.
// Servers keep that generation's data until the Snapshot is closed or the client's session ends.
type Snapshot vfs.Snapshot

func (s *Snapshot) unwrap() *vfs.Snapshot { return (*vfs.Snapshot)(s) }

// Pin returns a Snapshot of the current generation. It uses the context of f and may outlive f.
func (f *File) Pin() (*Snapshot, error) {
	snapshot, err := f.unwrap().Pin()
	return (*Snapshot)(snapshot), err
}

// Size returns the length of the file at the pinned generation.
func (s *Snapshot) Size() int64 {
	return s.unwrap().Size()
}

// Generation returns the pinned generation.
func (s *Snapshot) Generation() uint64 {
	return s.unwrap().Generation()
}

// ReadAt implements [io.ReaderAt].
func (s *Snapshot) ReadAt(buffer []byte, offset int64) (int, error) {
	return s.unwrap().ReadAt(buffer, offset)
}

// WriteTo implements [io.WriterTo]. It copies the whole generation, with read-ahead.
func (s *Snapshot) WriteTo(writer io.Writer) (int64, error) {
	return s.unwrap().WriteTo(writer)
}

// WriteRangeTo is like WriteTo for at most length bytes from offset on.
func (s *Snapshot) WriteRangeTo(writer io.Writer, offset, length int64) (int64, error) {
	return s.unwrap().WriteRangeTo(writer, offset, length)
}

// Close releases the generation.
func (s *Snapshot) Close() error {
	return s.unwrap().Close()
}
