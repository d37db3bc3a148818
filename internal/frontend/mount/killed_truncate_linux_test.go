package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// About half of the kills fall between the REMOVEXATTR and the SETATTR of an ftruncate.
func TestWriteRollbackAfterKilledTruncateKeepsAppend(t *testing.T) {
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

// Write-back shortens the rest of an ftruncate, so that more kills fall between its two requests.
func TestWriteRollbackAfterKilledTruncateInOtherNamespace(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a new PID namespace needs root")
	}
	cluster := startCluster(t)
	root := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: startMountWithCloneFlags(t, cluster, unix.CLONE_NEWPID, "--write-back").path}
	buffer, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(buffer)) }()
	for caseName, delay := range map[string]time.Duration{"AtOnce": 0, "Later": 3 * time.Second} {
		root.runCase(caseName, func(f *fixture) {
			var lostCount int
			var failWrites []func()
			for index := range 16 {
				name := fmt.Sprint(index, ".truncated")
				file := f.openFile(f.onB(name), os.O_WRONLY|os.O_CREATE)
				f.killTruncater(name)
				require.NoError(f, file.Sync())
				f.writeString(f.openFile(f.onA(name), os.O_WRONLY|os.O_APPEND), "record")
				failWrite := func() {
					_, err := newSubmitCall(submitWriteOpcode)(int(file.Fd()), buffer, format.MaxFileSize)
					require.ErrorIs(f, err, unix.EFAULT)
					require.NoError(f, file.Sync())
					if !strings.HasSuffix(readFile(f.T, f.onA(name)), "record") {
						lostCount++
					}
				}
				if delay == 0 {
					failWrite()
				} else {
					failWrites = append(failWrites, failWrite)
				}
			}
			if delay == 0 {
				knownbug.ExpectIntermittentFailure(f, "batch6", func(t require.TestingT) { require.Zero(t, lostCount) })
				return
			}
			time.Sleep(delay)
			for _, failWrite := range failWrites {
				failWrite()
			}
			require.Zero(f, lostCount)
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
