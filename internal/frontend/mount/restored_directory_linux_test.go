package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
)

// The descriptor keeps the kernel's inode, which rmdir has marked S_DEAD.
func TestRestoredDirectoryIsUsableWhileRemovedOneIsOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(f, os.Mkdir(f.onA("directory"), 0o755))
	f.writeFile(f.onA("directory/old"), "old")
	f.openFile(f.onA("directory"), os.O_RDONLY)
	require.NoError(f, os.RemoveAll(f.onA("directory")))

	client, err := blindfs.Connect(f.Context(), f.cluster.ConfigPath())
	require.NoError(f, err)
	defer client.Close()
	volume, err := client.Volume(f.Context(), "")
	require.NoError(f, err)
	entries, err := volume.ListTrash(f.Context())
	require.NoError(f, err)
	_, err = volume.RestoreTrash(f.Context(), entries[0].ID, "")
	require.NoError(f, err)
	require.Equal(f, []string{"old"}, f.listNames(f.onA("directory")))
	f.writeFile(f.onA("directory/new"), "new")
	f.requireContents("directory/new", "new")
}
