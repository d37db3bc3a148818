package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

func TestCopiesFollowAnotherMountsAppends(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"Default": nil, "WriteBack": {"--write-back"}, "AllowOther": {"--allow-other"}} {
		t.Run(name, func(t *testing.T) {
			if name == "AllowOther" && os.Geteuid() != 0 {
				t.Skip("--allow-other needs root or a line in fuse.conf")
			}
			f := newFixture(t, flags...)
			f.runCase("CopyAfterAppend", testCopyAfterAppend)
			f.runCase("SendfileAfterAppend", testFollowerWithSendfile)
			f.runCase("EmptyLog", testFollowerOfEmptyLog)
			f.runCase("SecondFollower", testSecondFollower)
			f.runCase("GrowthPastPadding", testGrowthPastPadding)
			f.runCase("AfterOtherCalls", testFollowerAfterOtherCalls)
			f.runCase("BesideLocalWriter", testFollowerBesideLocalWriter)
			f.runCase("SizesStayExact", testSizesStayExactBesideFollower)
			f.runCase("AttributesStayCurrent", testAttributesStayCurrentBesideFollower)
			f.runCase("RacesWithExactUses", testFollowersRaceWithExactUses)
		})
	}
}

// logFollower is a log that mount A appends to, and a descriptor on mount B that has read all of it.
type logFollower struct {
	*fixture
	log, source, destination *os.File
}

const followedRecord = "record\n"

func (f *fixture) followLog(contents string) *logFollower {
	f.writeFile(f.onA("log"), contents)
	follower := &logFollower{f, f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND), f.openFile(f.onB("log"), os.O_RDONLY), f.openFile(f.onB("copy"), os.O_WRONLY|os.O_CREATE)}
	_, err := io.ReadFull(follower.source, make([]byte, len(contents)))
	require.NoError(f, err)
	return follower
}

func (f *logFollower) copyRecords() int {
	byteCount, err := unix.CopyFileRange(int(f.source.Fd()), nil, int(f.destination.Fd()), nil, 1<<30, 0)
	require.NoError(f, err)
	return byteCount
}

func (f *logFollower) requireNextRecord() {
	f.writeString(f.log, followedRecord)
	require.Equal(f, len(followedRecord), f.copyRecords())
	require.Zero(f, f.copyRecords())
}

func testCopyAfterAppend(f *fixture) {
	const recordCount = 30
	follower := f.followLog("first\n")
	for range recordCount {
		follower.requireNextRecord()
		f.statPath(f.onB("log"))
	}
	require.NoError(f, follower.destination.Close())
	f.requireContents("copy", strings.Repeat(followedRecord, recordCount))
}

func testFollowerWithSendfile(f *fixture) {
	follower := f.followLog("first\n")
	checkNextRecord := func(t require.TestingT) {
		f.writeString(follower.log, followedRecord)
		byteCount, err := unix.Sendfile(int(follower.destination.Fd()), int(follower.source.Fd()), nil, 100)
		require.NoError(f, err)
		require.Equal(t, len(followedRecord), byteCount)
	}
	checkNextRecord(f)
	knownbug.ExpectIntermittentFailure(f, "known5", checkNextRecord) // It passes if sendfile bypasses the page cache.
}

func testFollowerOfEmptyLog(f *fixture) { f.followLog("").requireNextRecord() }

func testSecondFollower(f *fixture) {
	follower := f.followLog("first\n")
	first := follower.source
	follower.source = f.openFile(f.onB("log"), os.O_RDONLY)
	require.Equal(f, 6, follower.copyRecords())
	require.NoError(f, first.Close())
	for range 10 { // RELEASE is asynchronous.
		f.statPath(f.onB("log"))
		follower.requireNextRecord()
	}
}

func testGrowthPastPadding(f *fixture) {
	follower := f.followLog("first\n")
	for _, size := range []int64{5 << 30, 13 << 30} {
		require.NoError(f, follower.log.Truncate(size))
		_, err := follower.source.Seek(size-1, io.SeekStart)
		require.NoError(f, err)
		_, err = follower.source.Read(make([]byte, 1))
		require.NoError(f, err)
		follower.requireNextRecord()
	}
}

// Each of these calls suspends the padding.
func testFollowerAfterOtherCalls(f *fixture) {
	follower := f.followLog("first\n")
	for _, call := range []func() error{
		func() error { _, err := follower.source.Seek(0, io.SeekEnd); return err },
		func() error { return follower.source.Chmod(0o640) },
		func() error { return f.openFile(f.onB("log"), os.O_WRONLY).Close() },
	} {
		require.NoError(f, call())
		f.writeString(follower.log, followedRecord)
		waitUntil(f.T, "the copy finds the record", func() bool { return follower.copyRecords() > 0 })
		follower.requireNextRecord()
	}
}

func testFollowerBesideLocalWriter(f *fixture) {
	follower := f.followLog("first\n")
	f.openFile(f.onB("log"), os.O_WRONLY)
	f.writeString(follower.log, followedRecord)
	byteCount := follower.copyRecords()
	knownbug.ExpectFailure(f, "known5", func(t require.TestingT) { require.Equal(t, len(followedRecord), byteCount) })
}

func testSizesStayExactBesideFollower(f *fixture) {
	follower := f.followLog("first\n")
	other := f.openFile(f.onB("log"), os.O_RDONLY)
	for _, size := range []int64{6, 9000, 3, 5 << 30, 0, 6} {
		require.NoError(f, follower.log.Truncate(size))
		require.Equal(f, size, f.statPath(f.onB("log")).Size)
		availableCount, err := unix.IoctlGetUint32(int(other.Fd()), unix.TIOCINQ) // This is FIONREAD.
		require.NoError(f, err)
		require.Equal(f, uint32(size), availableCount)
	}
	follower.requireNextRecord()
	log := f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND)
	f.writeString(log, "own\n")
	offset, err := log.Seek(0, io.SeekCurrent)
	require.NoError(f, err)
	require.EqualValues(f, 17, offset)
}

func testAttributesStayCurrentBesideFollower(f *fixture) {
	f.writeFile(f.onA("script"), "#!/bin/sh\n")
	require.NoError(f, os.Chmod(f.onA("script"), 0o755))
	_, err := io.ReadAll(f.openFile(f.onB("script"), os.O_RDONLY))
	require.NoError(f, err)
	require.NoError(f, os.Chmod(f.onA("script"), 0o644))
	require.ErrorIs(f, exec.Command(f.onB("script")).Run(), unix.EACCES)
	// The kernel refuses to link an inode whose link count is 0.
	require.NoError(f, os.Link(f.onA("script"), f.onA("second")))
	require.NoError(f, os.Remove(f.onB("script")))
	require.NoError(f, os.Link(f.onB("second"), f.onB("third")))
}

// testFollowersRaceWithExactUses adds and removes the padding of an unchanged file, beside the calls that show the kernel's size.
func testFollowersRaceWithExactUses(f *fixture) {
	const contents, roundCount = "contents", 12
	for round := range roundCount {
		f.runCase(fmt.Sprint(f.directory, round), func(f *fixture) {
			f.writeFile(f.onA("file"), contents)
			for range 3 {
				f.repeatCalls(func() error {
					actual, err := os.ReadFile(f.onB("file"))
					if err == nil && !strings.HasPrefix(string(actual), contents) {
						return fmt.Errorf("read %q", actual)
					}
					return err
				})
			}
			source := f.openFile(f.onB("file"), os.O_RDONLY)
			for range 20 {
				time.Sleep(time.Millisecond)
				require.EqualValues(f, len(contents), f.statPath(f.onB("file")).Size)
			}
			switch round % 3 {
			case 0:
				offset, err := source.Seek(0, io.SeekEnd)
				require.NoError(f, err)
				require.EqualValues(f, len(contents), offset)
			case 1:
				require.Equal(f, contents, f.sendToPipe(source)())
			case 2:
				log := f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND)
				f.writeString(log, "!")
				offset, err := log.Seek(0, io.SeekCurrent)
				require.NoError(f, errors.Join(err, log.Close()))
				require.EqualValues(f, len(contents)+1, offset)
			}
		})
	}
}
