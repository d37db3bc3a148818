package mount_test

import (
	"fmt"
	"io"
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

func TestCacheTimeout(t *testing.T) {
	t.Parallel()
	root := newFixture(t, "--cache-timeout", "1h", "--write-back")
	root.runCase("names are cached but data is not", func(f *fixture) {
		f.writeFile(f.onA("file"), "old")
		require.Equal(f, []string{"file"}, f.listNames(f.onB("")))
		require.NoFileExists(f, f.onB("later"))
		f.writeFile(f.onA("file"), "new data")
		f.writeFile(f.onA("later"), "kept")
		require.EqualValues(f, 3, f.statPath(f.onB("file")).Size)
		require.NoFileExists(f, f.onB("later"))
		require.Equal(f, "new data", readFile(f.T, f.onB("file")))

		_, err := os.OpenFile(f.onB("later"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
		require.ErrorIs(f, err, os.ErrExist)
	})
	root.runCase("read-ahead hides no change of the mount or before a lock", func(f *fixture) {
		const mebibyte = 1 << 20
		f.writeFile(f.onA("file"), repeatByte('a', 8*mebibyte))
		reader, writer := f.openFile(f.onB("file"), os.O_RDWR), f.openFile(f.onA("file"), os.O_RDWR)
		lock := f.openFile(f.onB("lock"), os.O_CREATE)
		readNext := func() string {
			window := make([]byte, mebibyte)
			_, err := io.ReadFull(reader, window)
			require.NoError(f, err)
			return string(window[:1])
		}
		require.Equal(f, "aaa", readNext()+readNext()+readNext())
		f.writeAt(writer, "b", 3*mebibyte)
		require.NoError(f, unix.Flock(int(lock.Fd()), unix.LOCK_SH))
		require.Equal(f, "baaa", readNext()+readNext()+readNext()+readNext())
		require.NoError(f, os.Truncate(f.onB("file"), 0))
		_, err := reader.Read(make([]byte, 1))
		require.ErrorIs(f, err, io.EOF)
	})
	root.runCase("a new directory hides none of its own entries", func(f *fixture) {
		require.NoError(f, os.Mkdir(f.onB("new"), 0o755))
		f.writeFile(f.onA("new/foreign"), "")
		f.writeFile(f.onB("new/created"), "")
		f.writeFile(f.onB("outside"), "")
		require.NoError(f, os.Link(f.onB("outside"), f.onB("new/linked")))
		require.NoError(f, os.Rename(f.onB("outside"), f.onB("new/moved")))
		require.NoFileExists(f, f.onB("new/foreign"))
		for _, name := range []string{"created", "linked", "moved"} {
			// O_EXCL makes the kernel look the name up again.
			_, err := os.OpenFile(f.onB("new/"+name), os.O_CREATE|os.O_EXCL, 0o644)
			require.ErrorIs(f, err, os.ErrExist)
			require.FileExists(f, f.onB("new/"+name))
		}
	})
	root.runCase("a listing hides no buffered write", func(f *fixture) {
		f.writeString(f.openFile(f.onB("file"), os.O_CREATE|os.O_WRONLY), "data")
		f.listNames(f.onB(""))
		require.EqualValues(f, 4, f.statPath(f.onB("file")).Size)
	})
	root.runCase("a listing restores no removed name", func(f *fixture) {
		// The entries fill one page of the server, but several replies to the kernel.
		var names []string
		for index := range 120 {
			names = append(names, fmt.Sprintf("%0255d", index))
			require.NoError(f, unix.Mkfifo(f.onB(names[index]), 0o644))
		}
		directory := f.openFile(f.onB(""), os.O_RDONLY)
		_, err := directory.Readdirnames(1)
		require.NoError(f, err)
		for _, name := range names {
			require.NoError(f, os.Remove(f.onB(name)))
		}
		_, err = directory.Readdirnames(0)
		require.NoError(f, err)
		for _, name := range names {
			require.NoFileExists(f, f.onB(name))
		}
	})
}
