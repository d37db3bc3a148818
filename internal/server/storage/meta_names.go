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

	"github.com/blindfs/blindfs/internal/protocol/errcode"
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

// recordMetaNames writes the cached names to each drive on which they differ. It reads them under the lock, so
// no older list overwrites a newer one.
func (s *Server) recordMetaNames(ctx context.Context) (err error) {
	if err := s.recoveryNumberLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.recoveryNumberLock.Release(1)
	content := strings.Join(s.meta.GetCachedCluster().GetMetaNames(), "\n")
	for _, driveDirectory := range s.store.ListDirectories() {
		if content == "" || content == s.metaNamesByDrive[driveDirectory] {
			continue
		}
		writeErr := s.writeMetaNames(driveDirectory, content)
		if err = errors.Join(err, writeErr); writeErr == nil {
			s.metaNamesByDrive[driveDirectory] = content
		}
	}
	return err
}

// requireMetaNames records a list that includes names.
func (s *Server) requireMetaNames(ctx context.Context, names []string) error {
	for _, name := range names {
		if info, err := s.meta.RefreshCluster(ctx); err != nil {
			return err
		} else if !slices.Contains(info.MetaNames, name) {
			return errcode.New(errcode.Unavailable, "the list of metadata servers lacks %q", name)
		}
		if err := s.recordMetaNames(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) writeMetaNames(driveDirectory, content string) error {
	directory := s.config.FS.PathJoin(driveDirectory, recoveryDirectoryName)
	if err := disk.CreateSubdirectory(s.config.FS, directory); err != nil {
		return err
	}
	return disk.WriteFile(s.config.FS, directory, metaNamesFileName, []byte(content+"\n"))
}
