package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// About half of the kills fall between the REMOVEXATTR and the SETATTR of an ftruncate.
func TestWriteRollbackAfterKilledTruncateKeepsAppend(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	root := newFixture(t)
	// The kernel sends no WRITE before the rollback of EFAULT.
	for expectedErr, protection := range map[unix.Errno]int{unix.EFBIG: unix.PROT_READ, unix.EFAULT: unix.PROT_NONE} {
		root.runCase(unix.ErrnoName(expectedErr), func(f *fixture) {
			buffer, err := unix.Mmap(-1, 0, 4096, protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
			require.NoError(f, err)
			defer func() { require.NoError(f, unix.Munmap(buffer)) }()
			for index := range 8 {
				name := fmt.Sprint(index, ".truncated.mapped")
				file := f.openFile(f.onB(name), os.O_WRONLY|os.O_CREATE)
				f.killTruncater(name)
				f.writeString(f.openFile(f.onA(name), os.O_WRONLY|os.O_APPEND), "record")
				_, err = newSubmitCall(submitWriteOpcode)(int(file.Fd()), buffer, format.MaxFileSize)
				require.ErrorIs(f, err, expectedErr)
				require.Equal(f, "record", readFile(f.T, f.onA(name))[1:])
			}
		})
	}
}

func (f *fixture) killTruncater(name string) {
	truncater := exec.Command(os.Args[0])
	truncater.Env = append(os.Environ(), writerPathVariable+"="+f.onB(name))
	output, err := truncater.StdoutPipe()
	require.NoError(f, errors.Join(err, truncater.Start()))
	_, err = output.Read(make([]byte, 1))
	time.Sleep(100 * time.Millisecond)
	require.NoError(f, errors.Join(err, truncater.Process.Kill()))
	require.ErrorContains(f, truncater.Wait(), "killed")
}

// truncateUntilKilled prints a line, and then repeats a store and an ftruncate to 1 byte.
func truncateUntilKilled(file *os.File, mapping []byte) (err error) {
	for fmt.Println(); err == nil; err = file.Truncate(1) {
		mapping[0]++
	}
	return err
}
