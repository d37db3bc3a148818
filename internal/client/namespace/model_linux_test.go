package namespace_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// TestTreeMatchesKernel applies random operations to a volume and to a local directory, and compares
// the errors and the trees. Requests are duplicated, delayed and cut off, and servers crash.
func TestTreeMatchesKernel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{Seed: seed}, func(t *testing.T, cluster *simcluster.Cluster) {
				m := &treeModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), root: t.TempDir()}
				for _, host := range []string{"first", "second"} {
					m.volumes = append(m.volumes, cluster.OpenVolume(host))
					cluster.Net.SetHostFaults(host, simnet.Faults{MaxDelay: time.Millisecond, DuplicationRate: 0.2, ResetRate: 0.02})
				}
				for round := range 6 {
					crashed := cluster.Meta[round%len(cluster.Meta)]
					for step := range 150 {
						if step == 100 {
							crashed.Crash()
						}
						m.runOperation()
					}
					crashed.Start()
					time.Sleep(5 * time.Second) // It rejoins before the next server crashes.
					m.compareDirectory(m.root, format.RootID)
				}
			})
		})
	}
}

type treeModel struct {
	*testing.T
	random  *rand.Rand
	root    string
	volumes []*client.Volume
}

// modelPath is a name in an existing directory.
type modelPath struct {
	parent      format.FileID
	name, local string
}

func (m *treeModel) generatePath(v *client.Volume) modelPath {
	var names []string
	generateName := func() string { return []string{"a", "b", "c", strings.Repeat("d", 255)}[m.random.IntN(4)] }
	local := filepath.Join(m.root, generateName())
	for info, err := os.Lstat(local); err == nil && info.IsDir() && len(names) < 4 && m.random.IntN(2) == 0; info, err = os.Lstat(local) {
		names, local = append(names, filepath.Base(local)), filepath.Join(local, generateName())
	}
	path := modelPath{format.RootID, filepath.Base(local), local}
	infos, err := v.Resolve(m.Context(), names)
	require.NoError(m, err)
	if len(names) > 0 {
		path.parent = infos[len(names)-1].ID
	}
	return path
}

func (m *treeModel) runOperation() {
	ctx, v := m.Context(), m.volumes[m.random.IntN(len(m.volumes))]
	path := m.generatePath(v)
	data := fmt.Sprint("data", m.random.IntN(1000))
	var expected, actual error
	operation := m.random.IntN(13)
	switch operation {
	case 0, 1:
		expected = unix.Mkdir(path.local, 0o700)
		_, actual = v.Create(ctx, path.parent, path.name, namespace.NewInode{Mode: fs.ModeDir | 0o700})
	case 2:
		if expected = unix.Mknod(path.local, unix.S_IFREG|0o600, 0); expected == nil {
			require.NoError(m, os.WriteFile(path.local, []byte(data), 0))
		}
		_, actual = v.Create(ctx, path.parent, path.name, namespace.NewInode{Mode: 0o600, Data: []byte(data)})
	case 3:
		expected = unix.Symlink(data, path.local)
		_, actual = v.Create(ctx, path.parent, path.name, namespace.NewInode{Mode: fs.ModeSymlink | 0o777, Target: data})
	case 4:
		other := m.generatePath(v)
		expected = unix.Link(path.local, other.local)
		var info namespace.Info
		if info, actual = v.Lookup(ctx, path.parent, path.name); actual == nil {
			_, actual = v.Link(ctx, info.ID, other.parent, other.name, false)
		}
	case 5, 6:
		expected, actual = unix.Unlink(path.local), v.Unlink(ctx, path.parent, path.name)
	case 7:
		expected, actual = unix.Rmdir(path.local), v.RemoveDirectory(ctx, path.parent, path.name)
	default:
		other, variant := m.generatePath(v), m.random.IntN(4)
		expected = unix.Renameat2(unix.AT_FDCWD, path.local, unix.AT_FDCWD, other.local, []uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[variant])
		actual = v.Rename(ctx, path.parent, path.name, other.parent, other.name, []namespace.RenameFlags{0, 0, namespace.RenameNoReplace, namespace.RenameExchange}[variant])
		// Both errors apply to a file that is renamed over its own ancestor, and POSIX allows either.
		if strings.HasPrefix(path.local, other.local+"/") && errors.Is(expected, unix.ENOTEMPTY) && errors.Is(actual, errcode.IsDirectory) {
			return
		}
	}
	code, known := map[error]errcode.Code{
		nil: 0, unix.ENOENT: errcode.NotFound, unix.EEXIST: errcode.Exists, unix.ENOTDIR: errcode.NotDirectory, unix.EISDIR: errcode.IsDirectory,
		unix.ENOTEMPTY: errcode.NotEmpty, unix.EINVAL: errcode.InvalidArgument, unix.EPERM: errcode.PermissionDenied,
	}[expected]
	require.True(m, known && code == errcode.GetCode(actual), "operation %d on %s: expected %v, actual %v", operation, path.local, expected, actual)
}

func (m *treeModel) compareDirectory(local string, id format.FileID) (subdirectoryCount uint32) {
	v := m.volumes[0]
	expected, err := os.ReadDir(local)
	require.NoError(m, err)
	entries := listAllEntries(m.T, v, id)
	require.Len(m, entries, len(expected))
	for name, actual := range entries {
		path := filepath.Join(local, name)
		info, err := os.Lstat(path)
		require.NoError(m, err)
		require.Equal(m, info.Mode(), actual.Mode)
		if info.IsDir() {
			subdirectoryCount++
			require.Equal(m, id, actual.Parent)
			require.Equal(m, 2+m.compareDirectory(path, actual.ID), actual.LinkCount)
			continue
		}
		require.EqualValues(m, info.Sys().(*syscall.Stat_t).Nlink, actual.LinkCount)
		require.Equal(m, info.Size(), actual.Size)
		if info.Mode().IsRegular() {
			data, err := os.ReadFile(path)
			require.NoError(m, err)
			require.Equal(m, string(data), readShortFile(m.T, v, actual.ID))
		} else {
			target, err := os.Readlink(path)
			require.NoError(m, err)
			require.Equal(m, target, actual.Target)
		}
	}
	return subdirectoryCount
}
