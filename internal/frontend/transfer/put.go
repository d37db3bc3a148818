package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// maxAttemptCount bounds the copies of a file that keeps changing, or whose transfer keeps being interrupted.
const maxAttemptCount = 3

// Put copies localPath to path in volume.
func Put(ctx context.Context, volume *vfs.Volume, localPath, path string, options Options) error {
	return newUploader(volume, options).run(ctx, localPath, path)
}

func newUploader(volume *vfs.Volume, options Options) *copier {
	c := &copier{Options: options, volume: volume, source: localFileSystem{}, destination: volume, getInodeKey: getLocalInodeKey}
	c.copyContent, c.getSourceVersion, c.getDestinationVersion = c.putFile, getLocalVersion, c.getVolumeVersion
	c.getMode = getLocalPermissions
	c.newNameCheck = func(string) func(string) error { return func(string) error { return nil } }
	return c
}

func (c *copier) putFile(ctx context.Context, file *item) (err error) {
	for attempt, canRepeat := 0, true; attempt < maxAttemptCount && canRepeat; attempt++ {
		canRepeat, err = c.attemptPut(ctx, file)
	}
	if errors.Is(err, errSourceChanged) {
		return &fs.PathError{Op: "read", Path: file.source, Err: errSourceChanged}
	}
	return err
}

func (c *copier) attemptPut(ctx context.Context, file *item) (canRepeat bool, err error) {
	source, err := os.Open(file.source)
	if err != nil {
		return false, err
	}
	defer source.Close()
	if file.info, err = source.Stat(); err != nil {
		return false, err
	}
	reader, err := newSourceFile(ctx, source, *file, c.Progress)
	if err != nil {
		return false, err
	}
	put := c.volume.Put
	if file.replacesAnyFile {
		put = c.volume.ReplaceWithFile
	}
	if !file.info.Mode().IsRegular() {
		_, err = put(ctx, file.destination, reader, vfs.PutOptions{})
		return false, err
	}
	options := vfs.PutOptions{Mode: c.getFileMode(*file), ModTime: file.info.ModTime()}
	switch _, err = put(ctx, file.destination, reader, options); {
	case errors.Is(err, errcode.SessionExpired), errors.Is(err, errcode.Unavailable):
		// The process may have been suspended. During an outage, the next attempt fails before it reads.
		offset, _ := source.Seek(0, io.SeekCurrent)
		return offset > 0, err
	case err != nil:
		return errors.Is(err, errSourceChanged), err
	case options.Mode == 0: // Put takes this mode as unset.
		err = c.volume.Chmod(ctx, file.destination, 0)
	}
	file.checksum = reader.checksum.computeSum()
	return false, errors.Join(err, checkTime(*file), c.copyOptionalAttributes(ctx, *file, file.destination))
}
