package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/base/sparse"
)

// errSourceChanged means that a copy would mix two versions of a local file.
var errSourceChanged = errors.New("the file changed while it was read; to copy it regardless, pass it as standard input")

// sourceFile counts its reads, and fails at the end of a regular file that has changed since info.
type sourceFile struct {
	*os.File
	ctx      context.Context
	info     fs.FileInfo
	progress *Progress
	// reliableKey is the key of the version of info if every change replaces that version. Otherwise it is empty.
	reliableKey string
	offset      int64
	checksum    *sparseChecksum
}

// newSourceFile expects file.info to describe source, and writes back its pages unless that version has been.
func newSourceFile(ctx context.Context, source *os.File, file item, progress *Progress) (*sourceFile, error) {
	f := &sourceFile{File: source, ctx: ctx, info: file.info, progress: progress, checksum: newSparseChecksum()}
	version := newLocalVersion(file.info)
	if !file.info.Mode().IsRegular() || version.key == "" {
		return f, nil
	}
	var err error
	if version.key != file.writtenBackKey {
		if err = writeBackPages(file.source); errors.Is(err, errSourceIncomplete) {
			return nil, err
		}
	}
	if err == nil && !version.isRecent {
		f.reliableKey = version.key
	}
	return f, nil
}

// SkipHole implements sparse.HoleSkipper.
func (f *sourceFile) SkipHole() (sparse.Run, error) {
	run, err := sparse.SkipFileHole(f.File)
	f.offset += run.HoleSize
	return run, err
}

func (f *sourceFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	f.progress.ByteCount.Add(int64(byteCount))
	f.checksum.addData(f.offset, buffer[:byteCount])
	f.offset += int64(byteCount)
	if errors.Is(err, io.EOF) && f.info.Mode().IsRegular() {
		if err := f.checkUnchanged(); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}

// checkUnchanged reads the file a second time if its attributes cannot tell.
func (f *sourceFile) checkUnchanged() error {
	current, err := f.Stat()
	switch {
	case err != nil:
		return err
	case current.Size() != f.info.Size() || !current.ModTime().Equal(f.info.ModTime()):
		return errSourceChanged
	case f.reliableKey != "" && f.reliableKey == newLocalVersion(current).key:
		return nil
	case f.offset != f.info.Size(): // A file in /proc or /sys generates new contents for each read.
		return nil
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return err
	}
	second, err := computeFileChecksum(f.ctx, f.File)
	if err == nil && second != f.checksum.computeSum() {
		return errSourceChanged
	}
	return err
}
