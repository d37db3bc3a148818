package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// maxBufferedFileSize bounds the files that are copied through memory, which saves their pin.
const maxBufferedFileSize = 256 << 10

// Copy copies sourcePath in source, which may be a snapshot, to destinationPath in destination. The two must not overlap.
func Copy(ctx context.Context, source *vfs.Volume, sourcePath string, destination *vfs.Volume, destinationPath string, options Options) error {
	return newVolumeCopier(source, destination, options).run(ctx, sourcePath, destinationPath)
}

func newVolumeCopier(source, destination *vfs.Volume, options Options) *copier {
	c := newUploader(destination, options)
	c.source, c.getInodeKey, c.getMode = source, getVolumeInodeKey, fs.FileInfo.Mode
	c.getSourceVersion = func(ctx context.Context, path string) fileVersion { return c.getVersionIn(ctx, source, path) }
	c.copyContent = func(ctx context.Context, file *item) error { return c.copyFromVolume(ctx, source, file) }
	return c
}

func (c *copier) isBetweenVolumes() bool {
	return c.source != fileSystem(localFileSystem{}) && c.destination != fileSystem(localFileSystem{})
}

// boundedBuffer fails with io.ErrShortWrite beyond maxBufferedFileSize.
type boundedBuffer struct{ data []byte }

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > maxBufferedFileSize {
		return 0, io.ErrShortWrite
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// copyFromVolume sets file.info to a description that is no newer than the copied generation.
func (c *copier) copyFromVolume(ctx context.Context, source *vfs.Volume, file *item) (err error) {
	if file.info.Size() <= maxBufferedFileSize {
		var buffer boundedBuffer
		if file.info, err = source.GetFile(ctx, file.source, &buffer); err == nil {
			return c.putCopy(ctx, file, bytes.NewReader(buffer.data))
		} else if !errors.Is(err, io.ErrShortWrite) {
			return err
		}
	}
	opened, err := source.Open(ctx, file.source)
	if err != nil {
		return err
	}
	defer opened.Close()
	if file.info, err = opened.Stat(); err != nil {
		return err
	}
	pinned, err := opened.Pin()
	if err != nil {
		return err
	}
	defer pinned.Close()
	return c.putCopy(ctx, file, vfs.NewSparseReader(pinned, pinned))
}

func (c *copier) putCopy(ctx context.Context, file *item, reader io.Reader) error {
	put := c.volume.Put
	if file.replacesAnyFile {
		put = c.volume.ReplaceWithFile
	}
	options := vfs.PutOptions{Mode: c.getFileMode(*file), ModTime: file.info.ModTime()}
	byteCount, err := put(ctx, file.destination, reader, options)
	if c.Progress.ByteCount.Add(byteCount); err == nil && options.Mode == 0 { // Put takes this mode as unset.
		err = c.volume.Chmod(ctx, file.destination, 0)
	}
	if err != nil {
		return err
	}
	return errors.Join(checkTime(*file), c.copyOptionalAttributes(ctx, *file, file.destination))
}
