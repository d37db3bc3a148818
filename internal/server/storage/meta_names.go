package storage

// Storage servers record the names of the metadata servers. A forced rejoin from a disk that predates the addition of
// one would otherwise not know that it exists, and discard its commits.

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/server/disk"
)

// metaNamesFileName has one name per line.
const metaNamesFileName = "metadata-servers"

func (s *Server) readMetaNames(driveDirectory string) ([]string, error) {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(driveDirectory, recoveryDirectoryName, metaNamesFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return slices.DeleteFunc(strings.Split(string(content), "\n"), func(name string) bool { return name == "" }), errors.Join(err, file.Close())
}

// newMetaNameRecorder returns a task that writes the cached names to each drive when they change.
func (s *Server) newMetaNameRecorder() func(context.Context) error {
	recordedByDrive := map[string]string{}
	return func(ctx context.Context) (err error) {
		content := strings.Join(s.meta.GetCachedCluster().GetMetaNames(), "\n")
		for _, driveDirectory := range s.store.ListDirectories() {
			if content == "" || content == recordedByDrive[driveDirectory] {
				continue
			}
			writeErr := s.writeMetaNames(ctx, driveDirectory, content)
			if err = errors.Join(err, writeErr); writeErr == nil {
				recordedByDrive[driveDirectory] = content
			}
		}
		return err
	}
}

func (s *Server) writeMetaNames(ctx context.Context, driveDirectory, content string) error {
	if err := s.recoveryNumberLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.recoveryNumberLock.Release(1)
	directory := s.config.FS.PathJoin(driveDirectory, recoveryDirectoryName)
	if err := disk.CreateDirectory(s.config.FS, directory); err != nil {
		return err
	}
	return disk.WriteFile(s.config.FS, directory, metaNamesFileName, []byte(content+"\n"))
}
