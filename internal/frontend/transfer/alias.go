package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

// aliasDetector finds names that a local directory would take for the same entry, because its file
// system ignores case or Unicode normalization. One file would silently replace the other.
type aliasDetector struct {
	directory string
	// acceptedNames is indexed by foldName. A file system can take any two of one list for the same entry, and distinguish the others.
	acceptedNames map[string][]string
	lstat         func(path string) (fs.FileInfo, error)
}

func newAliasDetector(directory string) *aliasDetector {
	return &aliasDetector{directory: directory, acceptedNames: map[string][]string{}, lstat: os.Lstat}
}

// foldName is equal for the names that some file system takes for one.
func foldName(name string) string {
	return cases.Fold().String(norm.NFD.String(strings.ToUpper(naming.Unicode15.Fold(name))))
}

// checkName fails if name cannot be created beside the names of earlier calls.
func (d *aliasDetector) checkName(name string) error {
	if err := validateName(name); err != nil {
		return err
	}
	folded := foldName(name)
	if err := d.probeAliases(name, d.acceptedNames[folded]); err != nil {
		return err
	}
	d.acceptedNames[folded] = append(d.acceptedNames[folded], name)
	return nil
}

// probeAliases fails if the file system takes name for one of candidates.
func (d *aliasDetector) probeAliases(name string, candidates []string) error {
	if len(candidates) == 0 {
		return nil
	}
	probe, err := os.MkdirTemp(d.directory, temporaryPattern)
	if err != nil {
		return err
	}
	defer os.Remove(probe)
	if err := os.Mkdir(filepath.Join(probe, name), 0o700); err != nil {
		return err
	}
	defer os.Remove(filepath.Join(probe, name))
	for _, candidate := range candidates {
		if _, err := d.lstat(filepath.Join(probe, candidate)); err == nil {
			return fmt.Errorf("the local file system takes name %q for %q", name, candidate)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// findCollisions covers the entries of directory that are copied to a volume.
func (c *copier) findCollisions(directory item, entries []fs.DirEntry) naming.Collisions {
	volume, isVolume := c.destination.(*vfs.Volume)
	if !isVolume || volume.GetNameFolding() == naming.Exact {
		return naming.NewCollisions(naming.Exact)
	}
	collisions := naming.NewCollisions(volume.GetNameFolding())
	for _, entry := range entries {
		if !c.isExcluded(directory.getChild(entry.Name()).source, entry.IsDir()) {
			collisions.AddName(entry.Name())
		}
	}
	return collisions
}
