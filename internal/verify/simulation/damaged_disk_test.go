package simulation

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestSeedsWithDamagedDisks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeedCount(t, max(*seedCount/4, 1), func(s *simulation) {
		s.extraFaults = []fault{(*injector).damageSectors, (*injector).damageSectors, (*injector).damageMetaManifest}
	})
}

// listFiles returns the sorted paths in a directory of node whose names contain pattern.
func listFiles(node *simcluster.Node, directory, pattern string) (paths []string) {
	names, _ := node.Disk.List(directory) // The disk may be empty.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, pattern) {
			paths = append(paths, path.Join(directory, name))
		}
	}
	return paths
}

// damageSectors makes pages of a fragment log unreadable, for a while or until all faults end. A crash or a rebuild may follow.
func (i *injector) damageSectors() func() {
	node := i.staleStorage
	store := path.Join(simcluster.GetDriveDirectory(i.random.IntN(i.driveCount)), "fragments")
	paths, restarts := listFiles(node, path.Join(store, "log"), ".sealed"), i.random.IntN(2) == 0
	if restarts {
		i.logEvent("crash %s", node.Name)
		node.Crash()
		paths = append(listFiles(node, path.Join(store, "log"), ".active"), paths...)
	}
	for range min(3, 3*len(paths)) {
		filePath := paths[i.random.IntN(1+i.random.IntN(len(paths)))]
		if info, err := node.Disk.Stat(filePath); err == nil && info.Size() > 0 {
			offset := i.random.Int64N(info.Size())
			i.logEvent("fail the reads of byte %d of %s on %s", offset, filePath, node.Name)
			node.BadSectors.Damage(filePath, offset, 1)
		}
	}
	if restarts && len(paths) > 0 && i.random.IntN(2) == 0 {
		i.logEvent("rebuild the index in %s on %s", store, node.Name)
		require.NoError(i.t, disk.WriteFile(node.Disk, store, "index-is-corrupt", nil))
	}
	if restarts {
		i.restartServer(node)
	}
	if i.random.IntN(2) == 0 {
		return nil
	}
	return node.BadSectors.Heal
}

// damageMetaManifest flips a bit in the last record of a database's manifest, which Pebble takes for a torn tail.
func (i *injector) damageMetaManifest() func() {
	node := i.chooseStaleMeta()
	if node == nil {
		return nil
	}
	i.logEvent("crash %s, damage its manifest and start it", node.Name)
	node.Crash()
	if paths := listFiles(node, path.Join(simcluster.DataDirectory, "state"), "MANIFEST-"); len(paths) > 0 {
		paths = slices.DeleteFunc(paths, func(name string) bool { return strings.Contains(name, "marker") })
		file, err := node.Disk.OpenReadWrite(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
		require.NoError(i.t, err)
		if info, err := file.Stat(); err == nil && info.Size() >= 5 {
			data := make([]byte, 1)
			_, readErr := file.ReadAt(data, info.Size()-5)
			_, writeErr := file.WriteAt([]byte{data[0] ^ 1}, info.Size()-5)
			require.NoError(i.t, errors.Join(readErr, writeErr, file.Sync()))
		}
		require.NoError(i.t, file.Close())
	}
	node.SetSyncFailure(false)
	if err := node.TryStart(); err != nil {
		i.logEvent("empty the disk of %s, which it refuses: %v", node.Name, err)
		node.Disk = vfs.NewCrashableMem()
		node.Start()
	}
	return nil
}
