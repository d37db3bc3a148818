package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

func TestCopyOfGrowingLogEnds(t *testing.T) {
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	f := newFixture(t, "--write-back")
	f.runCase("OtherMountAppends", func(f *fixture) { testCopyEnds(f, f.onA, f.onB) })
	f.runCase("SameMountAppends", func(f *fixture) { testCopyEnds(f, f.onA, f.onA) })
	f.runCase("SameMountBuffersAppends", func(f *fixture) { testCopyEnds(f, f.onB, f.onB) })
	f.rootB = startMount(t, f.cluster).path
	f.runCase("BothMountsWriteThrough", func(f *fixture) { testCopyEnds(f, f.onA, f.onB) })
}

// testCopyEnds copies until copy_file_range returns 0 or is refused, and then with cp.
func testCopyEnds(f *fixture, getAppenderPath, getCopierPath func(string) string) {
	const record, maxCallCount, timeoutExitCode = "record\n", 50, 124
	f.writeFile(getAppenderPath("log"), record)
	var acknowledgedSize atomic.Int64
	acknowledgedSize.Store(int64(len(record)))
	var isDone atomic.Bool
	var appenders errgroup.Group
	defer func() {
		isDone.Store(true)
		require.NoError(f, appenders.Wait())
	}()
	for range 4 {
		log := f.openFile(getAppenderPath("log"), os.O_WRONLY|os.O_APPEND)
		appenders.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				_, err = log.WriteString(record)
				acknowledgedSize.Add(int64(len(record)))
			}
			return err
		})
	}
	for range 20 {
		initialSize := f.statPath(getAppenderPath("log")).Size
		source := f.openFile(getCopierPath("log"), os.O_RDONLY)
		destination := f.openFile(getCopierPath("copy"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		for byteCount, callCount := -1, 0; byteCount != 0; callCount++ {
			require.Less(f, callCount, maxCallCount)
			sizeBeforeCall := acknowledgedSize.Load()
			var err error
			byteCount, err = unix.CopyFileRange(int(source.Fd()), nil, int(destination.Fd()), nil, 1<<30, 0)
			if errors.Is(err, unix.EINVAL) {
				break
			}
			require.NoError(f, err)
			if byteCount == 0 {
				copiedSize := f.statPath(destination.Name()).Size
				require.GreaterOrEqual(f, copiedSize, initialSize)
				if getAppenderPath("") == getCopierPath("") { // Otherwise the kernel can answer from an outdated size.
					require.GreaterOrEqual(f, copiedSize, sizeBeforeCall)
				}
			}
		}
		require.NoError(f, destination.Close())
		require.Empty(f, strings.ReplaceAll(readFile(f.T, destination.Name()), record, ""))
		command := exec.Command("timeout", fmt.Sprint(hangTimeout.Seconds()), "cp", source.Name(), destination.Name())
		copyErr := command.Run()
		if f.directory == "SameMountBuffersAppends" && command.ProcessState.ExitCode() == timeoutExitCode {
			knownbug.ExpectIntermittentFailure(f, "strict4", func(t require.TestingT) { require.NoError(t, copyErr) })
			return
		}
		require.NoError(f, copyErr)
		copied := readFile(f.T, getCopierPath("copy"))
		require.GreaterOrEqual(f, int64(len(copied)), initialSize)
		require.Equal(f, len(copied), strings.Count(copied, record)*len(record))
	}
	// A call for an exact byte count is never ended early.
	source, destination := f.openFile(getCopierPath("log"), os.O_RDONLY), f.openFile(getCopierPath("copy"), os.O_WRONLY)
	var offset int64
	for range maxCallCount {
		expectedCount := int(f.statPath(getCopierPath("log")).Size - offset)
		byteCount, err := unix.CopyFileRange(int(source.Fd()), &offset, int(destination.Fd()), nil, expectedCount, 0)
		require.NoError(f, err)
		require.Equal(f, expectedCount, byteCount)
	}
}
