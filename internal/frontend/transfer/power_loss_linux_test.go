package transfer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A copy of the image is the disk after a power loss. Without a journal, a directory's fsync stores no link count.
func TestDownloadSurvivesPowerLoss(t *testing.T) {
	runCommand := func(arguments ...string) {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	image, directory, recovered := filepath.Join(t.TempDir(), "image"), t.TempDir(), t.TempDir()
	// With one inode per block, no other inode's fsync stores the count.
	if output, err := exec.Command("sh", "-c", `mkfs.ext4 -q -b 1024 -I 1024 -O ^has_journal "$0" 8M && mount -o loop "$0" "$1"`, image, directory).CombinedOutput(); err != nil {
		t.Skipf("no loop mount of ext4: %v: %s", err, output)
	}
	defer runCommand("umount", "--lazy", directory)
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		for index, name := range []string{"replaced", "replaced", "new"} {
			require.NoError(t, volume.WriteFile(t.Context(), name, fmt.Append(nil, index), 0o600))
			require.NoError(t, Get(t.Context(), volume, name, filepath.Join(directory, name), Options{Progress: &Progress{}}))
		}
	})
	runCommand("cp", image, image+".copy")
	runCommand("mount", "-o", "loop", image+".copy", recovered)
	defer runCommand("umount", "--lazy", recovered)
	for name, expected := range map[string]string{"replaced": "1", "new": "2"} {
		actual, err := os.ReadFile(filepath.Join(recovered, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
