package access

// A gate stores the names of the revoked administrators on its server's disk before it confirms a revocation. So they
// hold after a restart without a quorum, and outlast a recovery that loses them from the access log.

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	// revocationDirectoryName keeps the writes apart from those of other files (see disk.WriteFile).
	revocationDirectoryName = "revocations"
	// revocationFileName has one certificate name per line.
	revocationFileName = "administrators"
)

// LoadRevocations adopts the revocations that are stored in any of the server's directories, and makes the gate store
// later ones in all of them. It must precede Run and the first request.
func (g *Gate) LoadRevocations(fileSystem vfs.FS, listDirectories func() []string) {
	for _, directory := range listDirectories() {
		content, err := readFile(fileSystem, fileSystem.PathJoin(directory, revocationDirectoryName, revocationFileName))
		if err == nil {
			g.addRevocations(strings.Split(string(content), "\n"))
		} else if !errors.Is(err, fs.ErrNotExist) {
			g.logger.Warn("the stored revocations are unreadable, so only the access log supplies them", "directory", directory, "error", err)
		}
	}
	g.writeRevocations = func(content []byte) error {
		parents, removedCount := listDirectories(), 0
		for _, parent := range parents {
			directory := fileSystem.PathJoin(parent, revocationDirectoryName)
			if stored, _ := readFile(fileSystem, fileSystem.PathJoin(directory, revocationFileName)); slices.Equal(stored, content) {
				continue
			}
			err := disk.CreateSubdirectory(fileSystem, directory)
			if err == nil {
				err = disk.WriteFile(fileSystem, directory, revocationFileName, content)
			} else if errors.Is(err, fs.ErrNotExist) && removedCount+1 < len(parents) { // Another drive stores them.
				err, removedCount = nil, removedCount+1
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// ListRevokedAdministrators returns the sorted certificate names that the gate refuses. It needs no quorum.
func (g *Gate) ListRevokedAdministrators() (names []string) {
	for name := range g.revokedAdministrators.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}

func (g *Gate) addRevocations(names []string) {
	for _, name := range names {
		if name != "" && !containsKey(&g.revokedAdministrators, name) {
			g.revokedAdministrators.Store(strings.Clone(name), nil)
			g.revocationCount.Add(1)
		}
	}
}

// saveRevocations returns once the revocations that preceded the call are durable.
func (g *Gate) saveRevocations(ctx context.Context) error {
	if g.writeRevocations == nil || g.savedRevocationCount.Load() == g.revocationCount.Load() {
		return nil
	}
	if err := g.saveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.saveLock.Release(1)
	count := g.revocationCount.Load()
	if err := g.writeRevocations([]byte(strings.Join(g.ListRevokedAdministrators(), "\n") + "\n")); err != nil {
		return err
	}
	g.savedRevocationCount.Store(count)
	return nil
}

// keepRevocationsSaved runs beside the renewals of the lease, which a slow disk must not delay.
func (g *Gate) keepRevocationsSaved(ctx context.Context) {
	for range periodic.Ticks(ctx, refreshInterval) {
		if err := g.saveRevocations(ctx); err != nil {
			g.logger.Debug("storing the revocations failed", "error", err)
		}
	}
}
