package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestCopyOfGrowingLogEnds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	f := newFixture(t, "--write-back")
	f.runCase("OtherMountAppends", func(f *fixture) { testCopyEnds(f, f.onA, f.onB) })
	f.runCase("SameMountAppends", func(f *fixture) { testCopyEnds(f, f.onA, f.onA) })
	f.runCase("SameMountBuffersAppends", func(f *fixture) { testCopyEnds(f, f.onB, f.onB) })
	f.runCase("SlowReaderOfBufferedAppends", testSlowReaderReachesEnd)
	f.rootB = startMount(t, f.cluster).path
	f.runCase("BothMountsWriteThrough", func(f *fixture) { testCopyEnds(f, f.onA, f.onB) })
}

// testCopyEnds copies until copy_file_range returns 0 or is refused, and then with cp.
func testCopyEnds(f *fixture, getAppenderPath, getCopierPath func(string) string) {
	const record, maxCallCount = "record\n", 50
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
		require.NoError(f, exec.Command("timeout", fmt.Sprint(hangTimeout.Seconds()), "cp", source.Name(), destination.Name()).Run())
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

// The reader leaves the appenders time between its reads, so it finds the end only if the mount pauses them.
func testSlowReaderReachesEnd(f *fixture) {
	const record, readCount, minEndCount = "record\n", 1000, 20
	var acknowledgedSize atomic.Int64
	for range 4 {
		log := f.openFile(f.onB("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		f.repeatCalls(func() error {
			defer acknowledgedSize.Add(int64(len(record)))
			return writeWithFlags(log, record, 0, 0)
		})
	}
	source, buffer := f.openFile(f.onB("log"), os.O_RDONLY), make([]byte, 1<<19)
	var offset int64
	for index, endCount := 0, 0; endCount < minEndCount; index++ {
		require.Less(f, index, readCount, "%d reads found the end", endCount)
		time.Sleep(time.Millisecond)
		sizeBeforeRead := acknowledgedSize.Load()
		byteCount, err := unix.Read(int(source.Fd()), buffer)
		require.NoError(f, err)
		if offset += int64(byteCount); byteCount == 0 {
			require.GreaterOrEqual(f, offset, sizeBeforeRead)
			endCount++
		}
	}
}
