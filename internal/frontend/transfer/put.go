package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs"
)

// maxAttemptCount is how often Put reads a file that keeps changing.
const maxAttemptCount = 3

// Put copies localPath to path in volume.
func Put(ctx context.Context, volume *blindfs.Volume, localPath, path string, options Options) error {
	c := &copier{Options: options, volume: volume, source: localFileSystem{}, destination: volume, getInodeKey: getLocalInodeKey}
	c.copyContent, c.getSourceVersion, c.getDestinationVersion = c.putFile, getLocalVersion, c.getVolumeVersion
	c.getMode = getLocalPermissions
	c.newNameCheck = func(string) func(string) error { return func(string) error { return nil } }
	return c.run(ctx, localPath, path)
}

// errSourceChanged means that a copy would mix two versions of a local file.
var errSourceChanged = errors.New("the file changed while it was read; to copy it regardless, pass it as standard input")

// sourceFile counts its reads, and fails at the end of a regular file that has changed since info. It
// embeds the file, so that Volume.Put can find the holes.
type sourceFile struct {
	*os.File
	info     fs.FileInfo
	progress *Progress
}

func (f sourceFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	f.progress.ByteCount.Add(int64(byteCount))
	if errors.Is(err, io.EOF) && f.info.Mode().IsRegular() {
		current, err := f.Stat()
		if err != nil {
			return 0, err
		}
		if current.Size() != f.info.Size() || !current.ModTime().Equal(f.info.ModTime()) {
			return 0, errSourceChanged
		}
	}
	return byteCount, err
}

func (c *copier) putFile(ctx context.Context, file item) (err error) {
	for range maxAttemptCount {
		if err = c.attemptPut(ctx, file); !errors.Is(err, errSourceChanged) {
			return err
		}
	}
	return &fs.PathError{Op: "read", Path: file.source, Err: errSourceChanged}
}

func (c *copier) attemptPut(ctx context.Context, file item) error {
	source, err := os.Open(file.source)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	var options blindfs.PutOptions
	if info.Mode().IsRegular() {
		options = blindfs.PutOptions{Mode: c.getMode(info).Perm(), ModTime: info.ModTime()}
	}
	_, err = c.volume.Put(ctx, file.destination, sourceFile{source, info, c.Progress}, options)
	if err == nil && info.Mode().IsRegular() && options.Mode == 0 { // Put takes this mode as unset.
		return c.volume.Chmod(ctx, file.destination, 0)
	}
	return err
}
