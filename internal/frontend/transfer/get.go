package transfer

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const temporaryPattern = ".blindfs-get-*"

// Get copies path in volume to localPath.
func Get(ctx context.Context, volume *vfs.Volume, path, localPath string, options Options) error {
	followed, name := localPath, ""
	if options.IsNameAppended {
		followed, name = filepath.Split(localPath)
	}
	if resolved, err := filepath.EvalSymlinks(followed); err == nil {
		localPath = filepath.Join(resolved, name)
	}
	return newDownloader(volume, options).run(ctx, path, localPath)
}

func newDownloader(volume *vfs.Volume, options Options) *copier {
	c := &copier{Options: options, volume: volume, source: volume, destination: localFileSystem{}, getInodeKey: getVolumeInodeKey}
	c.copyContent, c.getSourceVersion, c.getDestinationVersion = c.getFile, c.getVolumeVersion, getLocalVersion
	c.getMode, c.syncDirectory = fs.FileInfo.Mode, atomicfile.SyncDirectory
	c.newNameCheck = func(directory string) func(string) error {
		return newAliasDetector(directory).checkName
	}
	return c
}

func getVolumeInodeKey(info fs.FileInfo) any {
	if attributes := info.Sys().(*vfs.Attributes); attributes.LinkCount > 1 {
		return attributes.ID
	}
	return nil
}

func (c *copier) getFile(ctx context.Context, file *item) (err error) {
	if existing, err := os.Stat(file.destination); err == nil && !existing.Mode().IsRegular() && !file.replacesAnyFile {
		return c.getIntoSpecialFile(ctx, *file)
	} else if existing, err := os.Lstat(file.destination); err == nil && existing.IsDir() {
		return errcode.New(errcode.IsDirectory, "%s, which is the destination of file %s", file.destination, file.source)
	}
	// Volume.Get resumes in a new session by itself, unless the file has changed.
	for range maxAttemptCount - 1 {
		if err = c.attemptGet(ctx, file); !errors.Is(err, errcode.SessionExpired) {
			return err
		}
	}
	return c.attemptGet(ctx, file)
}

func (c *copier) attemptGet(ctx context.Context, file *item) (err error) {
	temporary, err := createPendingFile(file.destination)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: "create", Path: file.destination, Err: pathError.Err}
	} else if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			temporary.discardFile()
		}
	}()
	writer := &sparseWriter{file: temporary.File, progress: c.Progress}
	if c.checkpoint != nil && !hasWriteBack(temporary.path) {
		writer.checksum = newSparseChecksum()
		defer func() { file.checksum = writer.checksum.computeSum() }()
	}
	if file.info, err = c.volume.GetFile(ctx, file.source, writer); err == nil {
		err = writer.extendOverLastHole()
	}
	// The contents are kept even if their attributes cannot be.
	var attributeErr error
	if err == nil {
		attributeErr = errors.Join(c.copyOptionalAttributes(ctx, *file, temporary.path),
			c.copyTime(ctx, *file, temporary.path), c.setMode(ctx, *file, temporary.path, c.getFileMode(*file)))
		// Without Sync, a power loss could leave zeros that a rerun skips as finished.
		err = atomicfile.SyncFile(temporary.File)
	}
	if err != nil {
		return err
	}
	return errors.Join(temporary.publishAt(file.destination), attributeErr)
}

func renameOver(temporaryPath, path string) error {
	if isWindows {
		_ = os.Chmod(path, 0o600) // Windows does not replace a read-only file.
	}
	return os.Rename(temporaryPath, path)
}

// getIntoSpecialFile writes to a device or pipe, which must not be replaced.
func (c *copier) getIntoSpecialFile(ctx context.Context, file item) error {
	destination, err := os.OpenFile(file.destination, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = c.volume.Get(ctx, file.source, destination)
	return errors.Join(err, destination.Close())
}

// sparseWriter fills an empty file, and leaves a hole for each block of zeros.
type sparseWriter struct {
	file     *os.File
	offset   int64
	dataEnd  int64 // the size of the file, which lacks a last hole
	progress *Progress
	checksum *sparseChecksum // optional
}

func (w *sparseWriter) Write(data []byte) (int, error) {
	var zeros [format.BlockSize]byte
	isHole := func(start int) bool {
		block := data[start:min(start+format.BlockSize, len(data))]
		return bytes.Equal(block, zeros[:len(block)])
	}
	for start := 0; start < len(data); start += format.BlockSize {
		end := start
		for end < len(data) && !isHole(end) {
			end = min(end+format.BlockSize, len(data))
		}
		if _, err := w.file.WriteAt(data[start:end], w.offset+int64(start)); err != nil {
			return start, err
		}
		if end > start {
			w.dataEnd = w.offset + int64(end)
		}
		start = end
	}
	if w.checksum != nil {
		w.checksum.addData(w.offset, data)
	}
	w.offset += int64(len(data))
	w.progress.ByteCount.Add(int64(len(data)))
	return len(data), nil
}

// WriteHole implements vfs.HoleWriter.
func (w *sparseWriter) WriteHole(size int64) error {
	w.offset += size
	w.progress.ByteCount.Add(size)
	return nil
}

// extendOverLastHole sets the final size, also on a file system that cannot truncate.
func (w *sparseWriter) extendOverLastHole() error {
	if w.dataEnd == w.offset || w.file.Truncate(w.offset) == nil {
		return nil
	}
	_, err := w.file.WriteAt([]byte{0}, w.offset-1)
	return err
}
