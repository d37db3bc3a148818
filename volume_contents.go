package blindfs

import (
	"context"
	"io"
	"io/fs"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// HoleWriter is a destination that can skip the holes of a sparse file, which are then not read.
type HoleWriter interface {
	io.Writer
	// WriteHole has the effect of writing size zeros.
	WriteHole(size int64) error
}

// ReadFile returns the contents of one generation of a file.
func (v *Volume) ReadFile(ctx context.Context, path string) ([]byte, error) {
	return v.unwrap().ReadFile(ctx, path)
}

// Get copies one generation of a file to writer and returns the number of bytes written. It buffers
// at most 32 MiB. writer can be a [HoleWriter].
func (v *Volume) Get(ctx context.Context, path string, writer io.Writer) (int64, error) {
	return v.unwrap().Get(ctx, path, writer)
}

// PutOptions sets attributes of the file that Put creates.
type PutOptions struct {
	// Mode holds the permission bits. Zero selects those of the replaced file, or else 0644.
	Mode fs.FileMode
	// ModTime is the modification time. Zero selects the time of the last write.
	ModTime time.Time
	// ExtendedAttributes are set before the file gets its name. Those of a replaced file are not kept.
	ExtendedAttributes map[string][]byte
	// NoReplace makes Put fail with [fs.ErrExist] if path exists, atomically across clients.
	NoReplace bool
}

// WriteFile is like [os.WriteFile], but atomic: no reader sees the file empty or partly written. An
// existing file keeps its permissions, hard links and open handles. For [MaxWriteSize] bytes or more,
// use Put.
func (v *Volume) WriteFile(ctx context.Context, path string, data []byte, permissions fs.FileMode) error {
	return v.unwrap().WriteFile(ctx, path, data, permissions)
}

// Put creates a file from reader, links it at path in one atomic step, and returns its size. If Put
// fails, path is unchanged. After [ErrOutcomeUnknown] or a crash, it can also have the whole new file.
// Open handles and other hard links keep a replaced file. Put buffers at most 40 MiB. If reader is an
// [*os.File], its holes are kept.
func (v *Volume) Put(ctx context.Context, path string, reader io.Reader, options PutOptions) (int64, error) {
	return v.unwrap().Put(ctx, path, reader, vfs.PutOptions(options))
}
