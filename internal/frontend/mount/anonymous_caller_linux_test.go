package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func skipUnlessNamespacesAreAvailable(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a new PID namespace needs root")
	}
}

func TestAnonymousCallers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessNamespacesAreAvailable(t)
	cluster := startCluster(t)
	m := startMountWithCloneFlags(t, cluster, unix.CLONE_NEWPID)
	f := &fixture{T: t, cluster: cluster, rootA: m.path, rootB: startMount(t, cluster).path}
	f.runCase("Contents", func(f *fixture) {
		f.writeFile(f.onB("file"), "contents")
		_, err := os.ReadFile(f.onA("file"))
		require.ErrorIs(f, err, unix.EPERM)
		require.ErrorIs(f, os.WriteFile(f.onA("file"), nil, 0o644), unix.EPERM)
		require.ErrorIs(f, os.WriteFile(f.onA("new"), nil, 0o644), unix.EPERM)
		require.ErrorIs(f, os.Truncate(f.onA("file"), 0), unix.EPERM)
		require.Equal(f, []string{"file"}, f.listNames(f.onA("")))
		require.Equal(f, "contents", readFile(f.T, f.onB("file")))
	})
	f.runCase("ProcOfOuterNamespace", func(f *fixture) {
		output, err := exec.Command("nsenter", "--pid", "--target", strconv.Itoa(m.command.Process.Pid), "sh", "-c", `printf contents > "$0"`, f.onA("file")).CombinedOutput()
		require.Error(f, err)
		require.Contains(f, string(output), "Operation not permitted")
	})
	f.runCase("EqualRenames", testEqualAnonymousRenames)
	f.runCase("RenameToCachedName", testRenameRacesToCachedName)
}

// For the loser of RENAME_NOREPLACE, the source is missing and the target exists, so both errors are true.
func testEqualAnonymousRenames(f *fixture) {
	for index := range 200 {
		job, flags := fmt.Sprint("job", index), []uint{0, unix.RENAME_NOREPLACE}[index/2%2]
		if index%2 == 0 {
			f.writeFile(f.onB(job), "")
		} else {
			require.NoError(f, os.Mkdir(f.onB(job), 0o755))
		}
		results := f.raceRenames(job, job+".claimed", flags)
		if flags != 0 && errors.Is(results[0], unix.EEXIST) {
			results[0] = unix.ENOENT
		}
		require.ElementsMatch(f, []error{nil, unix.ENOENT}, results, job)
	}
}

// The kernel's truncate after a failed write cannot be told from that of another anonymous thread.
func TestAnonymousCallerCutsNothingThroughPassedDescriptor(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessNamespacesAreAvailable(t)
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootB: startMount(t, cluster).path}
	f.writeFile(f.onB("file"), "a")
	holder := exec.Command("unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec",
		`"$0" mount --config "$1" "$2" & until [ -e "$2/file" ]; do kill -0 $!; sleep 0.05; done; exec 9<>"$2/file"; echo; cat; exec 9>&-; kill $!; wait $!`,
		devclustertest.GetExecutable(t), cluster.ConfigPath(), t.TempDir())
	input, inputErr := holder.StdinPipe()
	output, outputErr := holder.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, holder.Start()))
	defer func() { require.NoError(t, errors.Join(input.Close(), holder.Wait())) }()
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	process, err := unix.PidfdOpen(getChildID(t, holder.Process.Pid), 0)
	require.NoError(t, err)
	defer unix.Close(process)
	descriptor, err := unix.PidfdGetfd(process, 9, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)

	f.writeString(f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND), "record")
	require.ErrorIs(t, unix.Ftruncate(descriptor, 1), unix.EPERM)
	results, err := submitOperations(&submittedOperation{opcode: submitWriteOpcode, descriptor: uint32(descriptor), count: 1, offset: 100})
	require.NoError(t, err)
	require.Equal(t, []int64{-int64(unix.EFAULT)}, results)
	require.Equal(t, "arecord", readFile(t, f.onB("file")))
}

func TestUntracedAccessUsesNoOldModeOnCoveredMount(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessNamespacesAreAvailable(t)
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startMountWithCloneFlags(t, cluster, unix.CLONE_NEWPID, "--allow-other").path, rootB: startMount(t, cluster).path}
	descriptor := int(f.openFile(f.rootA, unix.O_PATH).Fd())
	checkAccess := func() error {
		var user errgroup.Group
		startAsUser(&user, 1001, func() error { return unix.Faccessat2(descriptor, "", unix.R_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS) })
		return user.Wait()
	}
	require.NoError(t, unix.Mount(t.TempDir(), f.rootA, "", unix.MS_BIND, ""))
	earlierErr, changeErr, laterErr := checkAccess(), os.Chmod(f.rootB, 0o700), checkAccess()
	require.NoError(t, errors.Join(unix.Unmount(f.rootA, unix.MNT_DETACH), earlierErr, changeErr))
	require.ErrorIs(t, laterErr, unix.ESTALE)
	require.ErrorIs(t, checkAccess(), unix.EACCES)
}
