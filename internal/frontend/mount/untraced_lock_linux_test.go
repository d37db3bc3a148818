package mount_test

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLockRenewsDescriptorAfterForeignChange(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTracing(t, nil, map[string]func(*fixture){
		"SequentialReads": testSequentialReadsUnderLocks,
		"Flock": func(f *fixture) {
			testCallsAfterLock(f, func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) })
		},
		"Fcntl": func(f *fixture) {
			testCallsAfterLock(f, func(file *os.File) error {
				return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
			})
		},
	})
}

func testCallsAfterLock(f *fixture, lockFile func(*os.File) error) {
	a, b := f.openOnBothMounts("file")
	f.writeString(b, "bbbb")
	require.NoError(f, lockFile(a))
	require.NoError(f, writeWithFlags(a, "1", 0, unix.RWF_APPEND))
	f.requireContents("file", "bbbb1")

	require.NoError(f, b.Truncate(2))
	require.NoError(f, lockFile(a))
	require.NoError(f, writeWithFlags(a, "2", 0, unix.RWF_APPEND))
	f.requireContents("file", "bb2")

	f.writeAt(b, "cc", 3)
	require.NoError(f, lockFile(a))
	f.writeAt(a, "3", 3) // The offset equals the kernel's size before the lock.
	buffer := make([]byte, 5)
	f.requireWholeCall(unix.Pread, a, buffer, 0)
	require.Equal(f, "bb23c", string(buffer))

	f.writeAt(b, "d", 5) // This change follows the lock.
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, "4", 0, unix.RWF_APPEND) })
	f.requireContents("file", "bb23cd4")
}

// Each read starts where a later request of the previous one would.
func testSequentialReadsUnderLocks(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.openOnBothMounts("file")
	buffer := make([]byte, 4096)
	for index, value := range []byte("abc") {
		f.writeString(b, repeatByte(value, len(buffer)))
		require.NoError(f, tryFlock(a))
		f.requireWholeCall(unix.Pread, a, buffer, int64(index*len(buffer)))
		require.Equal(f, repeatByte(value, len(buffer)), string(buffer))
	}
}
