package transfer

import (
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
	// firstNames maps a folded name to the first name that had it.
	firstNames map[string]string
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
	first, isCandidate := d.firstNames[folded]
	if !isCandidate {
		d.firstNames[folded] = name
		return nil
	}
	probe, err := os.MkdirTemp(d.directory, temporaryPattern)
	if err != nil {
		return err
	}
	defer os.Remove(probe)
	if err := os.Mkdir(filepath.Join(probe, first), 0o700); err != nil {
		return err
	}
	defer os.Remove(filepath.Join(probe, first))
	if _, err := os.Lstat(filepath.Join(probe, name)); err == nil {
		return fmt.Errorf("the local file system takes name %q for %q", name, first)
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
