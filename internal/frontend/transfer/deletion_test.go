package transfer

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// listTree returns the paths below root, separated by spaces.
func listTree(t *testing.T, side fileSystem, root string) string {
	var paths []string
	c := &copier{source: side}
	info, err := side.Stat(t.Context(), root)
	require.NoError(t, err)
	require.NoError(t, c.visitSource(t.Context(), item{source: root, info: info}, func(entry item) error {
		paths = append(paths, strings.TrimPrefix(entry.destination, "/"))
		return nil
	}))
	return strings.Join(paths[1:], " ")
}

func writeEntry(t *testing.T, side fileSystem, path, contents string) {
	if volume, isVolume := side.(*vfs.Volume); isVolume {
		require.NoError(t, volume.MkdirAll(t.Context(), filepath.Dir(path), 0o755))
		require.NoError(t, volume.WriteFile(t.Context(), path, []byte(contents), 0o644))
		return
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o644))
}

// deletionCase is a source with a/kept and b/kept, whose destination also has a/extra and b/extra.
type deletionCase struct {
	*copier
	sourcePath, destinationPath string
}

// runDuringCopy calls change before the copy of the file with the suffix, which follows the listing of its directory.
func (c deletionCase) runDuringCopy(suffix string, change func() error) {
	copyContent := c.copyContent
	c.copyContent = func(ctx context.Context, file *item) error {
		if strings.HasSuffix(file.source, suffix) {
			if err := change(); err != nil {
				return err
			}
		}
		return copyContent(ctx, file)
	}
}

func runInEachDirection(t *testing.T, test func(*testing.T, deletionCase)) {
	for _, direction := range []string{"put", "get", "cp"} {
		t.Run(direction, func(t *testing.T) {
			runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
				options := Options{Recursive: true, Delete: true}
				c := map[string]deletionCase{
					"put": {newUploader(volume, options), t.TempDir(), "/copy"},
					"get": {newDownloader(volume, options), "/source", t.TempDir()},
					"cp":  {newVolumeCopier(openVolume(t, cluster, "other"), volume, options), "/source", "/copy"},
				}[direction]
				for _, directory := range []string{"/a", "/b"} {
					writeEntry(t, c.source, c.sourcePath+directory+"/kept", "text")
					writeEntry(t, c.destination, c.destinationPath+directory+"/extra", "text")
				}
				test(t, c)
			})
		})
	}
}

func TestDeleteRemovesOnlyExtraEntries(t *testing.T) {
	runInEachDirection(t, func(t *testing.T, c deletionCase) {
		for _, name := range []string{"/old/inner/file", "/partial/file", "/partial/file.tmp", "/a/KEPT"} {
			writeEntry(t, c.destination, c.destinationPath+name, "text")
		}
		require.NoError(t, c.destination.Symlink(t.Context(), "b", c.destinationPath+"/link"))
		require.NoError(t, c.destination.Chmod(t.Context(), c.destinationPath+"/old/inner", 0o555))
		c.Exclude = []string{"*.tmp"}
		require.NoError(t, c.run(t.Context(), c.sourcePath, c.destinationPath))
		require.Equal(t, "a a/kept b b/kept partial partial/file.tmp", listTree(t, c.destination, c.destinationPath))
	})
}

func TestDeleteSkipsChangedSourceDirectory(t *testing.T) {
	runInEachDirection(t, func(t *testing.T, c deletionCase) {
		c.runDuringCopy("a/kept", func() error { return c.source.Symlink(t.Context(), "kept", c.sourcePath+"/a/extra") })
		require.ErrorIs(t, c.run(t.Context(), c.sourcePath, c.destinationPath), errcode.Conflict)
		require.Equal(t, "a a/extra a/kept b b/kept", listTree(t, c.destination, c.destinationPath))
	})
}

func TestDeleteKeepsChangedDestinationFile(t *testing.T) {
	runInEachDirection(t, func(t *testing.T, c deletionCase) {
		c.runDuringCopy("a/kept", func() error { writeEntry(t, c.destination, c.destinationPath+"/a/extra", "changed"); return nil })
		require.ErrorIs(t, c.run(t.Context(), c.sourcePath, c.destinationPath), errcode.Conflict)
		require.Equal(t, "a a/extra a/kept b b/kept", listTree(t, c.destination, c.destinationPath))
	})
}

// truncatedListings lists the directory "a" as empty, with an error.
type truncatedListings struct{ fileSystem }

func (l truncatedListings) ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error) {
	if filepath.Base(path) == "a" {
		return nil, syscall.EIO
	}
	return l.fileSystem.ReadDir(ctx, path)
}

func TestDeleteRemovesNothingAfterFailedListing(t *testing.T) {
	runInEachDirection(t, func(t *testing.T, c deletionCase) {
		c.source = truncatedListings{c.source}
		require.ErrorContains(t, c.run(t.Context(), c.sourcePath, c.destinationPath), "nothing is deleted")
		require.Equal(t, "a a/extra b b/extra b/kept", listTree(t, c.destination, c.destinationPath))
	})
}

func TestMoveKeepsChangedSources(t *testing.T) {
	runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, source *vfs.Volume) {
		ctx, session := t.Context(), vfs.NewClient(cluster.Dial("other", nil), "")
		require.NoError(t, session.CreateVolume(ctx, "archive"))
		destination, err := session.Volume(ctx, "archive")
		require.NoError(t, err)
		for _, name := range []string{"moved/file", "written", "replaced", "added/file"} {
			writeEntry(t, source, "/tree/"+name, "old")
		}
		require.NoError(t, source.Symlink(ctx, "written", "/tree/symlink"))
		c := newVolumeCopier(source, destination, Options{Recursive: true})
		c.isMove = true
		require.NoError(t, c.run(ctx, "/tree", "/tree"))

		writer := openVolume(t, cluster, "writer")
		writeEntry(t, writer, "/tree/written", "new")
		writeEntry(t, writer, "/tree/added/later", "new")
		_, err = writer.Put(ctx, "/tree/replaced", strings.NewReader("new"), vfs.PutOptions{})
		require.NoError(t, err)
		require.ErrorContains(t, c.removeSources(ctx), "kept /tree/written")
		require.Equal(t, "added added/later replaced written", listTree(t, source, "/tree"))
		require.Equal(t, "added added/file moved moved/file replaced symlink written", listTree(t, destination, "/tree"))
	})
}

func TestDeleteKeepsChangedFileInExtraDirectory(t *testing.T) {
	runInEachDirection(t, func(t *testing.T, c deletionCase) {
		directory := c.destinationPath + "/a/old/inner"
		writeEntry(t, c.destination, directory+"/saved", "text")
		writeEntry(t, c.destination, directory+"/unchanged", "text")
		c.runDuringCopy("a/kept", func() error {
			writeEntry(t, c.destination, directory+"/saved", "changed")
			writeEntry(t, c.destination, directory+"/added", "text")
			return nil
		})
		require.ErrorIs(t, c.run(t.Context(), c.sourcePath, c.destinationPath), errcode.Conflict)
		require.Equal(t, "a a/kept a/old a/old/inner a/old/inner/added a/old/inner/saved b b/kept", listTree(t, c.destination, c.destinationPath))
	})
}
