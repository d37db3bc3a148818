package smb_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	tryShared    = message.LockShared | message.LockFailImmediately
	tryExclusive = message.LockExclusive | message.LockFailImmediately
)

func TestRangeLocksBindOtherLaptops(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.writeFile("data", "0123456789")
		first, second := alice.openFile("data", readWrite, winfs.ShareAll), bob.openFile("data", readWrite, winfs.ShareAll)
		require.NoError(t, first.Lock(2, 2, tryExclusive))
		require.NoError(t, first.Lock(2, 4, tryShared))
		require.Equal(t, ntstatus.LockNotGranted, second.Lock(3, 1, tryShared), "the shared lock must not weaken the exclusive one")
		_, err := second.Read(0, 3)
		require.Equal(t, ntstatus.FileLockConflict, err)
		require.Equal(t, ntstatus.FileLockConflict, second.Write(5, []byte("x")))
		require.NoError(t, second.Write(6, []byte("x")))

		require.NoError(t, first.Lock(2, 2, message.LockUnlock))
		require.Equal(t, "012345x789", readAll(t, second))
		require.Equal(t, ntstatus.LockNotGranted, second.Lock(3, 1, tryExclusive), "the shared lock must remain")
		require.NoError(t, first.Lock(1<<64-2, 1, tryExclusive))
		require.Equal(t, ntstatus.LockNotGranted, second.Lock(1<<64-2, 1, tryShared))
		require.NoError(t, first.Close())
		require.NoError(t, second.Lock(0, 1<<64-1, tryExclusive))
	})
}

func TestRangeLocksExcludeThoseOfSDK(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		file := alice.openFile("data", readWrite, winfs.ShareAll)
		other, err := openVolume(t, dialWithoutTimeout(cluster, "sdk")).OpenFile(t.Context(), "/data", os.O_RDWR, 0)
		require.NoError(t, err)
		defer other.Close()
		require.NoError(t, file.Lock(0, 10, tryExclusive))
		isAcquired, err := other.TryLock(vfs.SharedLock, 9, 1)
		require.NoError(t, err)
		require.False(t, isAcquired)

		require.NoError(t, other.Lock(vfs.ExclusiveLock, 10, 1))
		require.Equal(t, ntstatus.LockNotGranted, file.Lock(10, 1, tryShared))
		start := time.Now()
		time.AfterFunc(changeDelay, func() { _ = other.Unlock(10, 1) })
		require.NoError(t, file.Lock(10, 1, message.LockShared))
		require.GreaterOrEqual(t, time.Since(start), changeDelay)
		require.Equal(t, 1, alice.InterimCount)
	})
}

func TestLostRangeLockInvalidatesHandle(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		first, second := alice.openFile("data", readWrite, winfs.ShareAll), bob.openFile("data", readWrite, winfs.ShareAll)
		require.NoError(t, first.Lock(0, 10, tryExclusive))
		cluster.Net.Isolate("alice")
		require.NoError(t, second.Lock(0, 10, message.LockExclusive))
		require.NoError(t, second.Write(0, []byte("bob")))
		time.Sleep(sessionExpiry)
		cluster.Net.Heal()
		require.Equal(t, ntstatus.FileInvalid, first.Lock(0, 10, message.LockUnlock))
		require.Equal(t, ntstatus.FileInvalid, first.Write(20, []byte("alice")))
		require.Equal(t, "bob", readAll(t, second))
	})
}
