package mount_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/frontend/mount"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// sharedGroupID is a supplementary group of every user of startAsUser.
const sharedGroupID = 3000

// startAsUser runs call on a thread of its own, with id as its UID and GID.
func startAsUser(calls *errgroup.Group, id int, call func() error) {
	result := make(chan error)
	calls.Go(func() error { return <-result })
	go func() {
		runtime.LockOSThread()
		groups := [1]uint32{sharedGroupID}
		if _, _, errno := unix.RawSyscall(unix.SYS_SETGROUPS, 1, uintptr(unsafe.Pointer(&groups)), 0); errno != 0 {
			result <- errno
		} else {
			result <- errors.Join(unix.Setfsgid(id), unix.Setfsuid(id), call())
		}
		select {} // The exit of the thread would send Pdeathsig to each process that it has started.
	}()
}

func TestSeveralUsers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("acting as other users needs root")
	}
	t.Parallel()
	cluster := startCluster(t)
	root := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--allow-other").path, rootB: startMount(t, cluster, "--allow-other").path}
	for _, mode := range []uint32{0o666, 0o660, 0o644} {
		root.runCase(fmt.Sprintf("racing creations of mode %o", mode), func(f *fixture) {
			require.NoError(f, errors.Join(os.Chown(f.onA(""), 0, sharedGroupID), os.Chmod(f.onA(""), os.ModeSetgid|0o777)))
			var users errgroup.Group
			for index, path := range []string{f.onA("file"), f.onB("file")} {
				startAsUser(&users, 1001+index, func() error {
					if err := unix.Unshare(unix.CLONE_FS); err != nil {
						return err
					}
					unix.Umask(0)
					for range 500 {
						descriptor, err := unix.Open(path, unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, mode)
						if err == nil {
							var stat unix.Stat_t
							if err = errors.Join(unix.Fstat(descriptor, &stat), unix.Close(descriptor)); mode == 0o644 && int(stat.Uid) != 1001+index {
								return fmt.Errorf("user %d opened a file of user %d", 1001+index, stat.Uid)
							}
						}
						if err != nil && (mode != 0o644 || !errors.Is(err, unix.EACCES)) {
							return err
						}
						_ = unix.Unlink(path) // The other user may have removed it.
					}
					return nil
				})
			}
			require.NoError(f, users.Wait())
		})
	}
	for kind, create := range map[string]func(path string) error{
		"directory":   func(path string) error { return unix.Mkdir(path, 0o755) },
		"setuid file": func(path string) error { return unix.Mknod(path, unix.S_IFREG|unix.S_ISUID|0o755, 0) },
	} {
		root.runCase("creation races with a "+kind, func(f *fixture) {
			f.repeatCalls(func() error {
				_, _ = create(f.onB("name")), os.Remove(f.onB("name")) // Mount A creates and removes it too.
				return nil
			})
			for range 1000 {
				descriptor, err := unix.Open(f.onA("name"), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
				if !errors.Is(err, unix.EISDIR) {
					require.NoError(f, err)
					_, _ = unix.Close(descriptor), unix.Unlink(f.onA("name"))
				}
			}
		})
	}
	root.runCase("owner", func(f *fixture) {
		f.rootB = startMount(f.T, cluster, "--allow-other", "--owner", "1002:1003").path
		require.NoError(f, os.Chown(f.onA(""), 501, 20))
		var user errgroup.Group
		startAsUser(&user, 1002, func() error { return os.WriteFile(f.onB("file"), []byte("data"), 0o644) })
		require.NoError(f, user.Wait())
		shown, stored := f.statPath(f.onB("")), f.statPath(f.onA(""))
		require.Equal(f, []uint32{1002, 1003, 501, 20}, []uint32{shown.Uid, shown.Gid, stored.Uid, stored.Gid})
	})
}

func FuzzParseOwner(f *testing.F) {
	for _, seed := range []string{"1000:100", "1000", "-1:0", "4294967295:0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if owner, err := mount.ParseOwner(text); err == nil {
			require.Regexp(t, fmt.Sprintf("^0*%d:0*%d$", owner.UID, owner.GID), text)
			require.Less(t, max(owner.UID, owner.GID), uint32(math.MaxUint32))
		}
	})
}

func TestReaderOpensNoFileForWriting(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster, ctx, readerPath := startCluster(t), t.Context(), filepath.Join(t.TempDir(), "client.toml")
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	loaded, err := file.ClientConfig()
	require.NoError(t, err)
	administrator, err := client.Dial(ctx, loaded)
	require.NoError(t, err)
	defer administrator.Close()
	secret, err := administrator.Invite(ctx, file.Volume, "reader", wire.Role_READER, time.Hour)
	require.NoError(t, err)
	invitation, err := file.FormatInvitation(secret)
	require.NoError(t, err)
	secret, err = config.ReadInvitation(strings.NewReader(invitation))
	require.NoError(t, err)
	identity, err := config.Join(ctx, readerPath, secret, config.JoinOptions{DeviceName: "laptop", Timeout: hangTimeout})
	require.NoError(t, err)
	_, err = administrator.Approve(ctx, file.Volume, "reader", identity.Fingerprint())
	require.NoError(t, err)

	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: startMount(t, cluster, "--config", readerPath).path}
	f.writeFile(f.onA("file"), "v1")
	_, err = os.OpenFile(f.onB("file"), os.O_RDWR, 0)
	require.ErrorIs(t, err, unix.EACCES)
	f.requireContents("file", "v1")

	require.NoError(t, administrator.SetRole(ctx, file.Volume, "reader", "", wire.Role_WRITER))
	f.openFile(f.onB("file"), os.O_RDWR)
}

// Programs store st_ino in signed integers, such as those of SQLite.
func TestInodeNumbersFitSignedIntegers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	for index := range 32 {
		f.writeFile(f.onA(fmt.Sprint(index)), "")
		require.Positive(t, int64(f.statPath(f.onB(fmt.Sprint(index))).Ino))
	}
}

// The kernel drops a reply if an older one is applied first. A pause of the mount keeps such older replies pending.
func TestAccessUsesNewMode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	testAccessUsesNewMode(t, func(*fixture) {})
}

func TestAccessUsesNewModeAfterRename(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	testAccessUsesNewMode(t, func(f *fixture) {
		require.NoError(f, errors.Join(os.Mkdir(f.onA("draft"), 0o755), os.Rename(f.onB("draft"), f.onB("parent"))))
	})
}

func TestAccessUsesNewModeOnMovedMount(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	testAccessUsesNewMode(t, func(f *fixture) {
		newPath := filepath.Join(f.TempDir(), "new mountpoint")
		require.NoError(f, errors.Join(os.Mkdir(newPath, 0o755), unix.Mount(f.rootA, newPath, "", unix.MS_BIND, "")))
		f.Cleanup(func() { require.NoError(f, unix.Unmount(newPath, unix.MNT_DETACH)) })
		oldPath := f.rootA
		require.NoError(f, unix.Unmount(oldPath, unix.MNT_DETACH))
		f.Cleanup(func() { require.NoError(f, unix.Mount(newPath, oldPath, "", unix.MS_BIND, "")) })
		f.rootA = newPath
	})
}

func testAccessUsesNewMode(t *testing.T, prepare func(*fixture)) {
	if os.Geteuid() != 0 {
		t.Skip("acting as other users needs root")
	}
	t.Parallel()
	cluster := startCluster(t)
	paused := startMount(t, cluster, "--allow-other")
	root := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	prepare(root)
	require.NoError(t, errors.Join(os.MkdirAll(root.onB("parent/directory"), 0o755), os.WriteFile(root.onB("file"), nil, 0o755), unix.Mkfifo(root.onB("fifo"), 0o755)))
	for _, name := range []string{"parent/directory", "file", "fifo", "."} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{T: t}
			descriptor := int(f.openFile(root.onA(name), unix.O_PATH).Fd())
			require.Empty(t, listWrongAccessResults(f, paused, descriptor, root.onB(name)))
		})
	}
}

// listWrongAccessResults checks access to descriptor after each of several changes to the mode of otherPath, which is the same inode.
func listWrongAccessResults(f *fixture, paused *mountProcess, descriptor int, otherPath string) (wrongResults []string) {
	f.repeatCalls(slices.Repeat([]func() error{func() error { return unix.Fstat(descriptor, new(unix.Stat_t)) }}, 8)...)
	for round := range 40 {
		mode, expected := os.FileMode(0o700), error(unix.EACCES)
		if round%2 == 1 {
			mode, expected = 0o755, nil
		}
		var user errgroup.Group
		err := errors.Join(paused.command.Process.Signal(unix.SIGSTOP), os.Chmod(otherPath, mode))
		startAsUser(&user, 1001, func() error { return unix.Faccessat2(descriptor, "", unix.R_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS) })
		time.Sleep(10 * time.Millisecond) // The kernel builds the request.
		require.NoError(f, errors.Join(err, paused.command.Process.Signal(unix.SIGCONT)))
		if err := user.Wait(); !errors.Is(err, expected) {
			wrongResults = append(wrongResults, fmt.Sprintf("%v for mode %v in round %d", err, mode, round))
		}
	}
	return wrongResults
}
