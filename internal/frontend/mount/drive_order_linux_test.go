package mount_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// Each case changes a file in the default volume, which f shows, under a lock or after a copy in the volume of other. The test
// is not parallel, because the child processes of other tests would close its descriptors, which commits their writes.
func TestDriveOrdersCallsAcrossVolumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	cluster := startClusterWithOptions(t, devcluster.Options{Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	require.NoError(t, devclustertest.Dial(t, cluster).CreateVolume(t.Context(), "other"))
	driveA, driveB := startMount(t, cluster, "--all-volumes", "--write-back"), startMount(t, cluster, "--all-volumes")
	for _, test := range []struct {
		name string
		run  func(f, other *fixture)
	}{
		{"Unlock", testUnlockCommitsOtherVolume},
		{"Truncate", testTruncateCommitsCopyInOtherVolume},
		{"LostCopy", testLostCopyProtectsSourceInOtherVolume},
		{"DirectoryLock", testDirectoryLockGuardsOtherVolume},
		{"LostLock", func(f, other *fixture) { testLostLockRejectsStoresInOtherVolume(f, lockLossFixture{other, driveA}) }},
	} {
		(&fixture{T: t, cluster: cluster, rootA: driveA.path + "/default", rootB: driveB.path + "/default"}).runCase(test.name, func(f *fixture) {
			test.run(f, &fixture{T: f.T, cluster: cluster, rootA: driveA.path + "/other", rootB: driveB.path + "/other"})
		})
	}
}

func testUnlockCommitsOtherVolume(f, other *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	for name, unlock := range map[string]func(*os.File) error{
		"flock": func(lock *os.File) error { return unix.Flock(int(lock.Fd()), unix.LOCK_UN) },
		"close": (*os.File).Close,
	} {
		lock := f.openFile(other.onA(name), os.O_RDWR|os.O_CREATE)
		require.NoError(f, tryFlock(lock))
		f.writeAt(file, name, 0)
		require.NoError(f, unlock(lock))
		require.NoError(f, unix.Flock(int(f.openFile(other.onB(name), os.O_RDWR).Fd()), unix.LOCK_EX))
		require.Equal(f, name, readFile(f.T, f.onB("file")))
	}
}

func testTruncateCommitsCopyInOtherVolume(f, other *fixture) {
	f.writeFile(f.onA("log"), "record")
	f.writeString(f.openFile(other.onA("copy"), os.O_WRONLY|os.O_CREATE), readFile(f.T, f.onA("log")))
	require.NoError(f, os.Truncate(f.onA("log"), 0))
	require.Equal(f, "record", readFile(f.T, other.onB("copy")))
}

func testLostCopyProtectsSourceInOtherVolume(f, other *fixture) {
	f.writeFile(f.onA("log"), "record")
	source := f.openFile(f.onA("log"), os.O_RDONLY)
	f.requireWholeCall(unix.Pread, source, make([]byte, 1), 0)
	require.ErrorIs(f, other.openWithFailingWrite("archive").Close(), unix.EFBIG)
	require.ErrorIs(f, os.Truncate(f.onA("log"), 0), unix.EFBIG)
	f.requireContents("log", "record")
}

func testDirectoryLockGuardsOtherVolume(f, other *fixture) {
	const script = `for _ in $(seq 10); do flock "$0" bash -c 'printf %2d $(($(< "$0") + 1)) 1<> "$0"' "$1" || exit; done`
	f.writeFile(f.onA("counter"), " 0")
	var workers errgroup.Group
	workers.Go(exec.Command("bash", "-c", script, other.rootA, f.onA("counter")).Run)
	workers.Go(exec.Command("bash", "-c", script, other.rootB, f.onB("counter")).Run)
	require.NoError(f, workers.Wait())
	f.requireContents("counter", "20")
}

func testLostLockRejectsStoresInOtherVolume(f *fixture, other lockLossFixture) {
	f.writeFile(f.onA("data"), "kept")
	lock := f.openFile(other.onA("lock"), os.O_RDWR|os.O_CREATE)
	require.NoError(f, tryFlock(lock))
	mapping := f.mapShared(f.openFile(f.onA("data"), os.O_RDWR), 4)
	other.takeLockOnB()
	copy(mapping, "lost")
	require.NoError(f, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
	require.Error(f, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("data", "kept")
}
