package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A batch is also committed when it is old, so only package buffered can test that writes stay invisible.
func TestWriteBack(t *testing.T) {
	t.Parallel()
	root := newFixture(t, "--write-back")
	for name, acknowledge := range map[string]func(*fixture, *os.File){
		"fsync":              func(f *fixture, file *os.File) { require.NoError(f, file.Sync()) },
		"close":              func(f *fixture, file *os.File) { require.NoError(f, file.Close()) },
		"fsync of a reader":  func(f *fixture, file *os.File) { require.NoError(f, f.openFile(file.Name(), os.O_RDONLY).Sync()) },
		"write with O_DSYNC": func(f *fixture, file *os.File) { f.writeAt(f.openFile(file.Name(), os.O_RDWR|unix.O_DSYNC), "a", 0) },
		"truncate by path":   func(f *fixture, file *os.File) { require.NoError(f, os.Truncate(file.Name(), 7)) },
		"unlock of another file": func(f *fixture, _ *os.File) {
			require.NoError(f, unix.Flock(int(f.openFile(f.onB("lock"), os.O_CREATE).Fd()), unix.LOCK_UN))
		},
	} {
		root.runCase(name, func(f *fixture) {
			f.writeFile(f.onA("file"), "previous contents")
			file := f.openFile(f.onB("file"), os.O_RDWR|os.O_TRUNC)
			f.writeString(file, "abcdef")
			require.NoError(f, file.Truncate(3))
			f.writeAt(file, "x", 5)
			f.writeString(f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND), "y")
			const expected = "abc\x00\x00xy"
			require.Equal(f, expected, readFile(f.T, f.onB("file")))
			require.EqualValues(f, len(expected), f.statPath(f.onB("file")).Size)
			acknowledge(f, file)
			require.Equal(f, expected, readFile(f.T, f.onA("file")))
		})
	}
	root.runCase("failure", func(f *fixture) {
		allowLoss(f.T, lostUntracedWrites) // Without root, the mount can be untraced.
		file := f.openFile(f.onB("file"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		require.NoError(f, os.Truncate(f.onA("file"), 1<<60))
		f.writeString(file, "past the largest size")
		require.ErrorIs(f, file.Sync(), unix.EFBIG)
		require.ErrorIs(f, file.Close(), unix.EFBIG)
	})
	root.runCase("unmount", func(f *fixture) {
		mounted := startMount(f.T, f.cluster, "--write-back")
		f.writeString(f.openFile(mounted.path+"/unmount/file", os.O_CREATE|os.O_WRONLY), "still open")
		require.NoError(f, mounted.stop())
		f.requireContents("file", "still open")
	})
}
