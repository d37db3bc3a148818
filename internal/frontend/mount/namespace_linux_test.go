package mount_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestNamespace(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runCase("EntriesAreNeverStale", testEntriesAreNeverStale)
	f.runCase("OpenFileMoved", testOpenFileMoved)
	f.runCase("OpenFileRemoved", testOpenFileRemoved)
	f.runCase("CreateRaces", testCreateRaces)
	f.runCase("LongNames", testLongNames)
	f.runCase("UnicodeForms", testUnicodeForms)
	f.runCase("Errors", testErrors)
	f.runCase("RenameFlags", testRenameFlags)
	f.runCase("LinksAndSpecialFiles", testLinksAndSpecialFiles)
	f.runCase("TemporaryFile", testTemporaryFile)
	f.runCase("ModesAndTimes", testModesAndTimes)
	f.runCase("ExtendedAttributes", testExtendedAttributes)
	f.runCase("LargeDirectory", testLargeDirectory)
	f.runCase("Statfs", testStatfs)
}

func testEntriesAreNeverStale(f *fixture) {
	require.NoFileExists(f, f.onB("name"))
	f.writeFile(f.onA("name"), "first")
	f.requireContents("name", "first")
	f.writeFile(f.onA("replacement"), "second")
	require.NoError(f, os.Rename(f.onA("replacement"), f.onA("name")))
	f.requireContents("name", "second")
	require.NoError(f, os.Remove(f.onA("name")))
	require.NoError(f, os.Mkdir(f.onA("name"), 0o755))
	require.DirExists(f, f.onB("name"))
	require.NoError(f, os.Remove(f.onA("name")))
	require.NoDirExists(f, f.onB("name"))
}

func testOpenFileMoved(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	require.NoError(f, os.Mkdir(f.onA("first"), 0o755))
	f.writeString(file, "1")
	require.NoError(f, os.Rename(f.onA("file"), f.onA("first/file")))
	f.writeString(file, "2")
	require.NoError(f, os.Rename(f.onB("first"), f.onB("second")))
	f.writeString(file, "3")
	f.requireContents("second/file", "123")
}

func testOpenFileRemoved(f *fixture) {
	for _, remove := range []func() error{
		func() error { return os.Remove(f.onA("file")) },
		func() error { return os.Remove(f.onB("file")) },
		func() error {
			f.writeFile(f.onB("other"), "other")
			return os.Rename(f.onB("other"), f.onB("file"))
		},
	} {
		file := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE|os.O_EXCL)
		f.writeString(file, "before,")
		require.NoError(f, remove())
		f.writeString(file, "after")
		contents, err := io.ReadAll(io.NewSectionReader(file, 0, 100))
		require.NoError(f, err)
		require.Equal(f, "before,after", string(contents))
		info, err := file.Stat()
		require.NoError(f, err)
		require.Zero(f, info.Sys().(*syscall.Stat_t).Nlink)
	}
	f.requireContents("file", "other")
}

func testCreateRaces(f *fixture) {
	for round := range 20 {
		var winnerCount atomic.Int32
		var creators errgroup.Group
		shared, exclusive := fmt.Sprint("shared", round), fmt.Sprint("exclusive", round)
		for _, getPath := range []func(string) string{f.onA, f.onB} {
			creators.Go(func() error {
				file, err := os.OpenFile(getPath(shared), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
				if err != nil {
					return err
				}
				defer file.Close()
				_, err = file.WriteString("x")
				return err
			})
		}
		require.NoError(f, creators.Wait())
		require.Equal(f, "xx", readFile(f.T, f.onA(shared)))

		for _, path := range []string{f.onA(exclusive), f.onB(exclusive)} {
			creators.Go(func() error {
				file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
				if errors.Is(err, fs.ErrExist) {
					return nil
				}
				winnerCount.Add(1)
				return errors.Join(err, file.Close())
			})
		}
		require.NoError(f, creators.Wait())
		require.EqualValues(f, 1, winnerCount.Load())
	}
}

func testLongNames(f *fixture) {
	names := []string{repeatByte('a', 143), repeatByte('a', 144), repeatByte('a', 255), strings.Repeat("語", 85)}
	for _, name := range names {
		f.writeFile(f.onA(name), name)
		f.requireContents(name, name)
	}
	tooLong := f.onA(repeatByte('a', 256))
	require.ErrorIs(f, os.WriteFile(tooLong, nil, 0o644), syscall.ENAMETOOLONG)
	require.ErrorIs(f, os.Mkdir(tooLong, 0o755), syscall.ENAMETOOLONG)
	require.ErrorIs(f, os.Rename(f.onA(names[0]), tooLong), syscall.ENAMETOOLONG)
	require.Equal(f, names, f.listNames(f.onB("")))
}

func testUnicodeForms(f *fixture) {
	names := []string{"line\nbreak", "o\xcc\x88", "\xc3\xb6", "\xff\xfe"}
	for _, name := range names {
		f.writeFile(f.onA(name), name)
	}
	for _, name := range names {
		f.requireContents(name, name)
	}
	require.Equal(f, names, f.listNames(f.onB("")))
}

func testErrors(f *fixture) {
	require.NoError(f, os.MkdirAll(f.onA("full/child"), 0o755))
	require.NoError(f, os.Mkdir(f.onA("empty"), 0o755))
	require.ErrorIs(f, unix.Rmdir(f.onB("full")), syscall.ENOTEMPTY)
	require.ErrorIs(f, unix.Rename(f.onB("empty"), f.onB("full")), syscall.ENOTEMPTY)
	require.ErrorIs(f, unix.Rename(f.onB("full"), f.onB("full/child/full")), syscall.EINVAL)
	require.ErrorIs(f, unix.Unlink(f.onB("missing")), syscall.ENOENT)

	removed := f.openFile(f.onA("empty"), os.O_RDONLY)
	require.NoError(f, unix.Rmdir(f.onB("empty")))
	require.ErrorIs(f, unix.Mkdirat(int(removed.Fd()), "child", 0o755), syscall.ENOENT)
}

func testRenameFlags(f *fixture) {
	f.writeFile(f.onA("first"), "1")
	f.writeFile(f.onA("second"), "2")
	rename := func(flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, f.onB("first"), unix.AT_FDCWD, f.onB("second"), flags)
	}
	require.ErrorIs(f, rename(unix.RENAME_NOREPLACE), syscall.EEXIST)
	require.NoError(f, rename(unix.RENAME_EXCHANGE))
	f.requireContents("first", "2")
	f.requireContents("second", "1")
}

func testLinksAndSpecialFiles(f *fixture) {
	f.writeFile(f.onA("file"), "contents")
	require.NoError(f, os.Link(f.onA("file"), f.onA("hard")))
	require.NoError(f, os.Symlink("hard", f.onA("symbolic")))
	require.Equal(f, f.statPath(f.onA("file")).Ino, f.statPath(f.onB("hard")).Ino)
	require.EqualValues(f, 2, f.statPath(f.onB("file")).Nlink)
	require.NoError(f, os.Remove(f.onB("file")))
	f.requireContents("symbolic", "contents")

	fileTypes := []uint32{unix.S_IFREG, unix.S_IFIFO, unix.S_IFSOCK}
	for _, fileType := range fileTypes {
		name := fmt.Sprint(fileType)
		require.NoError(f, unix.Mknod(f.onA(name), fileType|0o600, 0))
		require.Equal(f, fileType|0o600, f.statPath(f.onB(name)).Mode)
	}
}

func testTemporaryFile(f *fixture) {
	file := f.openFile(f.onA(""), os.O_WRONLY|unix.O_TMPFILE)
	f.writeString(file, "contents")
	require.Empty(f, f.listNames(f.onB("")))
	require.NoError(f, unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, f.onA("file"), unix.AT_SYMLINK_FOLLOW))
	f.requireContents("file", "contents")
}

func testModesAndTimes(f *fixture) {
	f.writeFile(f.onA("file"), "contents")
	require.NoError(f, unix.Chmod(f.onA("file"), 0o7651))
	require.EqualValues(f, unix.S_IFREG|0o7651, f.statPath(f.onB("file")).Mode)

	times := []unix.Timespec{{Sec: -86400, Nsec: 1}, {Sec: 1e9, Nsec: 999999999}}
	for _, modify := range []func(){
		func() { f.writeString(f.openFile(f.onA("file"), os.O_WRONLY), "x") },
		func() { require.NoError(f, os.Truncate(f.onA("file"), 1)) },
	} {
		require.NoError(f, unix.UtimesNano(f.onA("file"), times))
		stat := f.statPath(f.onB("file"))
		require.Equal(f, times, []unix.Timespec{stat.Atim, stat.Mtim})
		modify()
		stat = f.statPath(f.onB("file"))
		require.WithinDuration(f, time.Now(), time.Unix(stat.Mtim.Unix()), time.Hour)
	}
}

func testExtendedAttributes(f *fixture) {
	f.writeFile(f.onA("file"), "")
	require.NoError(f, unix.Setxattr(f.onA("file"), "user.case", []byte("open"), unix.XATTR_CREATE))
	require.NoError(f, unix.Setxattr(f.onA("file"), "user.empty", nil, 0))
	path, buffer := f.onB("file"), make([]byte, 64)
	require.ErrorIs(f, unix.Setxattr(path, "user.case", nil, unix.XATTR_CREATE), syscall.EEXIST)
	require.ErrorIs(f, unix.Setxattr(path, "user.other", nil, unix.XATTR_REPLACE), syscall.ENODATA)

	size, err := unix.Getxattr(path, "user.case", nil)
	require.NoError(f, err)
	_, err = unix.Getxattr(path, "user.case", buffer[:size-1])
	require.ErrorIs(f, err, syscall.ERANGE)
	_, err = unix.Getxattr(path, "user.case", buffer[:size])
	require.NoError(f, err)
	require.Equal(f, "open", string(buffer[:size]))
	size, err = unix.Listxattr(path, buffer)
	require.NoError(f, err)
	require.Equal(f, "user.case\x00user.empty\x00", string(buffer[:size]))

	require.NoError(f, unix.Removexattr(f.onA("file"), "user.case"))
	_, err = unix.Getxattr(path, "user.case", buffer)
	require.ErrorIs(f, err, syscall.ENODATA)
}

func testLargeDirectory(f *fixture) {
	client, err := blindfs.Connect(f.Context(), f.cluster.ConfigPath())
	require.NoError(f, err)
	defer client.Close()
	volume, err := client.Volume(f.Context(), "")
	require.NoError(f, err)
	var expected []string
	var creators errgroup.Group
	creators.SetLimit(64)
	for index := range 1200 {
		name := fmt.Sprintf("%04d", index)
		expected = append(expected, name)
		creators.Go(func() error { return volume.Mkdir(f.Context(), f.directory+"/"+name, 0o755) })
	}
	require.NoError(f, creators.Wait())
	require.Equal(f, expected, f.listNames(f.onB("")))

	// A small buffer makes the kernel discard most of each reply. Entries go as they are listed.
	directory := f.openFile(f.onB(""), os.O_RDONLY)
	var listed []string
	for buffer := make([]byte, 1000); ; {
		size, err := unix.Getdents(int(directory.Fd()), buffer)
		require.NoError(f, err)
		if size == 0 {
			break
		}
		_, _, listed = unix.ParseDirent(buffer[:size], -1, listed)
		require.NoError(f, os.Remove(f.onA(listed[len(listed)-1])))
	}
	require.ElementsMatch(f, expected, listed)

	_, err = directory.Seek(0, io.SeekStart)
	require.NoError(f, err)
	remaining, err := directory.Readdirnames(-1)
	require.NoError(f, err)
	require.ElementsMatch(f, f.listNames(f.onA("")), remaining)
}

func testStatfs(f *fixture) {
	var stat unix.Statfs_t
	require.NoError(f, unix.Statfs(f.onA(""), &stat))
	require.EqualValues(f, 255, stat.Namelen)
	require.NotZero(f, stat.Bavail)
	require.LessOrEqual(f, stat.Bavail, stat.Blocks)
}

func TestOtherUsers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	const userID, groupID = 12345, 23456
	runAsUser := func(script, path string) error {
		command := exec.Command("sh", "-c", script, "sh", path)
		command.Dir = "/"
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		return command.Run()
	}
	newFixture(t, "--allow-other").runCase("Permissions", func(f *fixture) {
		f.writeFile(f.onA("file"), "contents")
		require.Error(f, runAsUser(`cat "$1"`, f.onA("file")), "mount A lacks --allow-other")
		require.NoError(f, runAsUser(`cat "$1"`, f.onB("file")))
		require.NoError(f, os.Chmod(f.onA("file"), 0o600))
		require.Error(f, runAsUser(`cat "$1"`, f.onB("file")))

		for _, script := range []string{`echo >> "$1"`, `: > "$1"`, `truncate -s 1 "$1"`} {
			require.NoError(f, unix.Chmod(f.onA("file"), 0o6777))
			require.NoError(f, runAsUser(script, f.onB("file")))
			require.EqualValues(f, 0o777, f.statPath(f.onA("file")).Mode&0o7777, script)
		}
		require.NoError(f, unix.Chmod(f.onA("file"), 0o6777))
		require.NoError(f, os.Chown(f.onA("file"), userID, -1))
		require.EqualValues(f, 0o777, f.statPath(f.onB("file")).Mode&0o7777)

		require.NoError(f, os.Chown(f.onA(""), -1, groupID))
		require.NoError(f, unix.Chmod(f.onA(""), 0o2777))
		require.NoError(f, runAsUser(`umask 077; mkdir "$1"`, f.onB("child")))
		stat := f.statPath(f.onA("child"))
		require.Equal(f, []uint32{unix.S_IFDIR | 0o2700, userID, groupID}, []uint32{stat.Mode, stat.Uid, stat.Gid})
	})
}
