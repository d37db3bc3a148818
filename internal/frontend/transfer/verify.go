package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// verifyTree walks the source again, so it also covers the files that the copy skipped or never saw.
func (c *copier) verifyTree(ctx context.Context, root item) error {
	if c.destination == fileSystem(localFileSystem{}) {
		c.source = c.Verifier
	} else {
		c.destination = c.Verifier
	}
	return c.runPhase(ctx, func(ctx context.Context) error {
		return c.visitSource(ctx, root, func(entry item) error {
			stat := c.destination.Lstat
			if entry.source == root.source {
				stat = c.destination.Stat
			}
			return c.startTask(ctx, getWeight(entry), func() error { return c.verifyEntry(ctx, entry, stat) })
		})
	})
}

func (c *copier) verifyEntry(ctx context.Context, entry item, stat func(context.Context, string) (fs.FileInfo, error)) error {
	copied, err := stat(ctx, entry.destination)
	if err != nil {
		return err
	}
	if copied.Mode().Type() == entry.info.Mode().Type() {
		expected, sourceErr := computeChecksum(ctx, c.source, entry.source, copied.Mode())
		actual, destinationErr := computeChecksum(ctx, c.destination, entry.destination, copied.Mode())
		if err := errors.Join(sourceErr, destinationErr); err != nil {
			return err
		}
		if bytes.Equal(expected, actual) {
			c.Progress.VerifiedCount.Add(1)
			return nil
		}
	}
	return errcode.New(errcode.Corrupt, "%s differs from its source %s", entry.destination, entry.source)
}

// computeChecksum covers the contents of a file, or the target of a symbolic link.
func computeChecksum(ctx context.Context, side fileSystem, path string, mode fs.FileMode) ([]byte, error) {
	switch mode.Type() {
	case fs.ModeDir:
		return nil, nil
	case fs.ModeSymlink:
		target, err := side.Readlink(ctx, path)
		return []byte(target), err
	case 0:
		hash := sha256.New()
		_, err := side.Get(ctx, path, hash)
		return hash.Sum(nil), err
	}
	return nil, errcode.New(errcode.InvalidArgument, "%s has mode %v and cannot be verified", path, mode)
}

func (localFileSystem) Get(_ context.Context, path string, writer io.Writer) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return io.Copy(writer, file)
}
