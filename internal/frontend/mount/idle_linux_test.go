package mount_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// It is not parallel: each exec of another test would close the inherited descriptor, which is a request.
func TestIdleMountPrunesOnlyUnusedInodes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	logPath := filepath.Join(t.TempDir(), "log")
	mounted := startMountWithWrapper(t, startCluster(t), 0, []string{"sh", "-c", `exec "$@" 2>"$0"`, logPath}, "--debug")
	waitUntil(t, "the mount logs INIT", func() bool { return strings.Contains(readFile(t, logPath), "INIT n0 {7.") })
	if minorVersion, _ := strconv.Atoi(regexp.MustCompile(`INIT n0 \{7\.(\d+)`).FindStringSubmatch(readFile(t, logPath))[1]); minorVersion < 45 {
		t.Skipf("FUSE 7.%d has no FUSE_NOTIFY_PRUNE", minorVersion)
	}
	f := &fixture{T: t, rootA: mounted.path}
	unused := strings.Repeat("x", 8<<20) // A mount that has allocated little releases nothing.
	f.writeFile(f.onA("unused"), unused)
	f.writeFile(f.onA("open"), "open")
	open := f.openFile(f.onA("open"), os.O_RDONLY)

	waitUntil(t, "the kernel forgets an inode", func() bool { return strings.Contains(readFile(t, logPath), "FORGET") })
	contents, err := io.ReadAll(open)
	require.NoError(t, err)
	require.Equal(t, "open", string(contents))
	require.Equal(t, unused, readFile(t, f.onA("unused")))
}

func TestIdleMountWithMappingSendsLittle(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const intervalSeconds, maxBytesPerSecond = 10, 100
	cluster := startCluster(t)
	m := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: m.path}
	f.writeFile(f.onA("file"), "contents")
	require.NoError(t, unix.Mlock(f.mapShared(f.openFile(f.onA("file"), os.O_RDWR), 1))) // Unlike a load, this waits in a system call.
	getWrittenByteCount := func() (writtenCount int) {
		counters := readFile(t, fmt.Sprintf("/proc/%d/io", m.command.Process.Pid))
		_, err := fmt.Sscanf(counters, "rchar: %d\nwchar: %d", new(int), &writtenCount)
		require.NoError(t, err)
		return writtenCount
	}
	time.Sleep(intervalSeconds * time.Second) // Read leases end after 6 s without use.
	initialCount := getWrittenByteCount()
	time.Sleep(intervalSeconds * time.Second)
	byteCount := getWrittenByteCount() - initialCount
	knownbug.ExpectFailure(t, "map2", func(t require.TestingT) { require.Less(t, byteCount, intervalSeconds*maxBytesPerSecond) })
}
