package mount_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// Each call starts at a stale size above 4 GiB, where an untraced one gets ESTALE, and the kernel splits it.
func TestWritesOf32BitProgramAreTraced(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	const staleSize, size = 5 << 30, 2 * requestSize
	program := filepath.Join(t.TempDir(), "compat")
	build := exec.Command("go", "build", "-o", program, "./testdata/compat")
	build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	root := newFixture(t)
	volume := devclustertest.OpenVolume(t, root.cluster)
	for call, expectedOffset := range map[string]int64{"write": staleSize, "writev": staleSize, "pwrite": staleSize, "pwritev": staleSize, "pwritev2": staleSize, "RWF_APPEND": 0} {
		root.runCase(call, func(f *fixture) {
			getGeneration := func() uint64 {
				infos, err := volume.Resolve(f.Context(), []string{f.directory, "file"})
				require.NoError(f, err)
				return infos[1].PlaintextGeneration
			}
			a, b := f.openOnBothMounts("file")
			require.NoError(f, a.Truncate(staleSize))
			_, err := a.Seek(staleSize, io.SeekStart)
			require.NoError(f, err)
			require.NoError(f, b.Truncate(0))
			generation := getGeneration()

			writer := exec.Command(program, call, fmt.Sprint(size), fmt.Sprint(staleSize))
			writer.ExtraFiles = []*os.File{a}
			output, err := writer.CombinedOutput()
			require.NoError(f, err, "%s", output)
			require.Equal(f, generation+1, getGeneration())
			contents, err := io.ReadAll(io.NewSectionReader(b, expectedOffset, 2*size))
			require.NoError(f, err)
			require.True(f, string(contents) == repeatByte('a', size), "read %d bytes at %d, expected %d of 'a'", len(contents), expectedOffset, size)
		})
	}
}
