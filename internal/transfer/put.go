package transfer

import (
	"context"
	"os"

	"github.com/blindfs/blindfs"
)

// Put copies localPath to path in volume.
func Put(ctx context.Context, volume *blindfs.Volume, localPath, path string, options Options) error {
	c := &copier{Options: options, volume: volume, source: localFileSystem{}, destination: volume, getInodeKey: getLocalInodeKey}
	c.copyContent, c.getSourceVersion, c.getDestinationVersion = c.putFile, getLocalVersion, c.getVolumeVersion
	return c.run(ctx, localPath, path)
}

// countingFile reports its reads. It embeds the file, so that Volume.Put can find the holes.
type countingFile struct {
	*os.File
	progress *Progress
}

func (f countingFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	f.progress.ByteCount.Add(int64(byteCount))
	return byteCount, err
}

func (c *copier) putFile(ctx context.Context, file item) error {
	source, err := os.Open(file.source)
	if err != nil {
		return err
	}
	defer source.Close()
	var options blindfs.PutOptions
	isRegular := file.info.Mode().IsRegular()
	if isRegular {
		options = blindfs.PutOptions{Mode: file.getFileMode(), ModTime: file.info.ModTime()}
	}
	_, err = c.volume.Put(ctx, file.destination, countingFile{source, c.Progress}, options)
	if err == nil && isRegular && options.Mode == 0 { // Put takes this mode as unset.
		return c.volume.Chmod(ctx, file.destination, 0)
	}
	return err
}
