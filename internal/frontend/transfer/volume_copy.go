package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// maxBufferedFileSize bounds the files that are copied through memory, which saves their pin.
const maxBufferedFileSize = 256 << 10

// Copy copies sourcePath in source, which may be a snapshot, to destinationPath in destination. The two must not overlap.
func Copy(ctx context.Context, source *vfs.Volume, sourcePath string, destination *vfs.Volume, destinationPath string, options Options) error {
	return newVolumeCopier(source, destination, options).run(ctx, sourcePath, destinationPath)
}

// Move is Copy with owners and extended attributes, and follows no final symbolic link. If all was copied, it removes each
// source file that still has the copied contents, and each directory that is then empty. The volumes must differ.
func Move(ctx context.Context, source *vfs.Volume, sourcePath string, destination *vfs.Volume, destinationPath string, options Options) error {
	if err := source.Inodes().CheckWritable(ctx); err != nil {
		return err
	}
	c := newVolumeCopier(source, destination, Options{
		Recursive: true, IsNameAppended: true, KeepOwners: true, KeepExtendedAttributes: true, Progress: options.Progress, Warn: options.Warn,
	})
	c.isMove = true
	if err := c.run(ctx, sourcePath, destinationPath); err != nil {
		return errors.Join(err, fmt.Errorf("nothing was removed from %s", sourcePath))
	}
	return c.removeSources(ctx)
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

// recordCopy takes the result of the copy of a file or link.
func (c *copier) recordCopy(entry item, err error) {
	if c.isMove && err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.copiedEntries = append(c.copiedEntries, item{source: entry.source, info: entry.info, depth: entry.depth})
	}
}

func (c *copier) removeSources(ctx context.Context) error {
	err := c.visitDeepestFirst(ctx, slices.Concat(c.copiedEntries, c.directories), func(ctx context.Context, entry item) error {
		return removeIfUnchanged(ctx, c.source, entry.source, entry.info)
	})
	return errors.Join(c.failures.getError(), err)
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
